/** One chart over time. A series is {name, colour, points}, and a point is [seconds, value]. */
export class Chart {
  static LEFT = 52;
  static TOP = 8;
  static BOTTOM = 18;

  /** `axes` has from, to (seconds), top (the highest value), and formatTime and formatValue. */
  constructor(svg, axes) {
    this.svg = svg;
    this.axes = axes;
    this.width = svg.clientWidth - Chart.LEFT - 4;
    this.height = svg.clientHeight - Chart.TOP - Chart.BOTTOM;
    svg.replaceChildren();
    for (const part of [0, 0.5, 1]) {
      const value = part * axes.top;
      this.rule(value, "grid");
      this.text(Chart.LEFT - 6, this.y(value) + 4, "end", axes.formatValue(value));
    }
    for (const [part, anchor] of [
      [0, "start"],
      [0.25, "middle"],
      [0.5, "middle"],
      [0.75, "middle"],
      [1, "end"],
    ]) {
      const seconds = axes.from + part * (axes.to - axes.from);
      this.text(this.x(seconds), svg.clientHeight - 4, anchor, axes.formatTime(seconds));
    }
  }

  x(seconds) {
    const { from, to } = this.axes;
    return Chart.LEFT + (this.width * (seconds - from)) / Math.max(1, to - from);
  }

  y(value) {
    return Chart.TOP + this.height * (1 - Math.min(1, value / this.axes.top));
  }

  add(tag, attributes, parent = this.svg) {
    const element = document.createElementNS(this.svg.namespaceURI, tag);
    for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
    parent.append(element);
    return element;
  }

  text(x, y, anchor, words, style = "") {
    this.add("text", { x, y, "text-anchor": anchor, class: style }).textContent = words;
  }

  rule(value, style) {
    const y = this.y(value);
    this.add("line", { x1: Chart.LEFT, x2: Chart.LEFT + this.width, y1: y, y2: y, class: style });
    return this;
  }

  shape(tag, series, points, attributes) {
    const path = points.map(
      ([seconds, value]) => `${this.x(seconds).toFixed(1)},${this.y(value).toFixed(1)}`,
    );
    const shape = this.add(tag, { points: path.join(" "), ...attributes });
    if (series.isBackend) shape.dataset.backend = series.name;
    this.add("title", {}, shape).textContent = series.name;
  }

  lines(allSeries) {
    for (const series of allSeries) {
      this.shape("polyline", series, series.points, { class: "line", stroke: series.colour });
    }
    return this;
  }

  /** Stacks series that have the same times, and names each where it is thick enough. */
  stack(allSeries) {
    let floor = (allSeries[0]?.points ?? []).map(([seconds]) => [seconds, 0]);
    const labels = [];
    for (const series of allSeries) {
      const roof = floor.map(([seconds, below], i) => [seconds, below + series.points[i][1]]);
      this.shape("polygon", series, [...roof, ...[...floor].reverse()], { fill: series.colour });
      labels.push(this.roomForLabel(series.name, floor, roof));
      floor = roof;
    }
    for (const label of labels.filter(Boolean))
      this.text(label.x, label.y, "middle", label.name, "label");
    return this;
  }

  /** Finds the place where a band is thickest over the whole width of its name. */
  roomForLabel(name, floor, roof) {
    const reach = Math.max(1, Math.ceil((name.length * 3.5 * floor.length) / this.width));
    let best = null;
    for (let i = reach; i < floor.length - reach; i += Math.ceil(reach / 2)) {
      const near = (points) => points.slice(i - reach, i + reach + 1).map(([, value]) => value);
      const top = this.y(Math.min(...near(roof)));
      const room = this.y(Math.max(...near(floor))) - top;
      if (room > (best?.room ?? 12))
        best = { name, room, x: this.x(floor[i][0]), y: top + room / 2 + 4 };
    }
    return best;
  }
}
