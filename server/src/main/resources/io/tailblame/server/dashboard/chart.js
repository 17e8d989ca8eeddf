/**
 * One chart over time. A series is {name, colour, values}, with a value or null for each of the
 * chart's points. A point is {seconds, after_gap}. No line or band crosses a gap or a null.
 */
export class Chart {
  static LEFT = 50;
  static TOP = 8;
  static BOTTOM = 18;

  /** `axes` has from, to (seconds), ticks (values, rising), logarithmic, formatTime and format. */
  constructor(svg, points, axes) {
    Object.assign(this, { svg, points, axes, series: [], stacked: false });
    this.width = Math.max(1, svg.clientWidth - Chart.LEFT - 4);
    this.height = Math.max(1, svg.clientHeight - Chart.TOP - Chart.BOTTOM);
    svg.replaceChildren();
    for (const value of axes.ticks) {
      this.rule(value, "grid");
      this.text(Chart.LEFT - 6, this.y(value) + 4, "end", axes.format(value));
    }
    for (const part of this.width < 400 ? [0, 0.5, 1] : [0, 0.25, 0.5, 0.75, 1]) {
      const seconds = axes.from + part * (axes.to - axes.from);
      const anchor = { 0: "start", 1: "end" }[part] ?? "middle";
      this.text(this.x(seconds), svg.clientHeight - 4, anchor, axes.formatTime(seconds));
    }
    this.cursor = this.upright(axes.from, "cursor");
  }

  x(seconds) {
    const { from, to } = this.axes;
    return Chart.LEFT + (this.width * (seconds - from)) / Math.max(1, to - from);
  }

  secondsAt(x) {
    const { from, to } = this.axes;
    return from + Math.max(0, Math.min(1, (x - Chart.LEFT) / this.width)) * (to - from);
  }

  y(value) {
    const scale = this.axes.logarithmic ? Math.log : Number;
    const [bottom, top] = [this.axes.ticks[0], this.axes.ticks.at(-1)].map(scale);
    const part = Math.max(0, Math.min(1, (scale(value) - bottom) / (top - bottom)));
    return Chart.TOP + this.height * (1 - part);
  }

  add(tag, attributes) {
    const element = document.createElementNS(this.svg.namespaceURI, tag);
    for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
    this.svg.append(element);
    return element;
  }

  text(x, y, anchor, words, style = "") {
    this.add("text", { x, y, "text-anchor": anchor, class: style }).textContent = words;
  }

  rule(value, style) {
    const y = this.y(value);
    this.add("line", { x1: Chart.LEFT, x2: Chart.LEFT + this.width, y1: y, y2: y, class: style });
  }

  upright(seconds, style) {
    const x = this.x(seconds);
    return this.add("line", {
      x1: x,
      x2: x,
      y1: Chart.TOP,
      y2: Chart.TOP + this.height,
      class: style,
    });
  }

  limit(value, words) {
    this.rule(value, "limit");
    this.text(Chart.LEFT + 4, this.y(value) - 4, "start", words, "limit");
    return this;
  }

  /** Shades each [from, to], and names those that have room. */
  shade(spans, style, words) {
    for (const [from, to] of spans) {
      const [x, width] = [this.x(from), Math.max(2, this.x(to) - this.x(from))];
      this.add("rect", { x, width, y: Chart.TOP, height: this.height, class: style });
      if (width > 6 * words.length)
        this.text(x + width / 2, Chart.TOP + 14, "middle", words, style);
    }
    return this;
  }

  /** Returns the indexes of each unbroken stretch of values. */
  stretches(values) {
    const all = [];
    for (const [i, value] of values.entries()) {
      if (value === null) continue;
      if (this.points[i].after_gap || (values[i - 1] ?? null) === null) all.push([]);
      all.at(-1).push(i);
    }
    return all;
  }

  trace(indexes, values) {
    return indexes
      .map((i) => `${this.x(this.points[i].seconds).toFixed(1)},${this.y(values[i]).toFixed(1)}`)
      .join(" ");
  }

  lines(allSeries) {
    this.series = allSeries;
    for (const { name, colour, values } of allSeries) {
      // The step of no length makes a lone point show as a dot.
      const d = this.stretches(values).map((run) => `M${this.trace(run, values)}h0`);
      this.add("path", { d: d.join(""), class: "line", stroke: colour, "data-series": name });
    }
    return this;
  }

  /** Stacks the series, and names each where it is thick enough. */
  stack(allSeries) {
    Object.assign(this, { series: allSeries, stacked: true });
    let floor = this.points.map(() => 0);
    const labels = [];
    for (const { name, colour, values } of allSeries) {
      const roof = floor.map((below, i) => below + (values[i] ?? 0));
      const d = this.stretches(values).map(
        (run) => `M${this.trace(run, roof)} ${this.trace(run.reverse(), floor)}z`,
      );
      this.add("path", { d: d.join(""), fill: colour, "data-series": name });
      labels.push(this.roomForLabel(name, floor, roof));
      floor = roof;
    }
    for (const { x, y, name } of labels.filter(Boolean)) this.text(x, y, "middle", name, "label");
    return this;
  }

  /** Finds the place where a band is thickest over the whole width of its name. */
  roomForLabel(name, floor, roof) {
    const reach = Math.max(1, Math.ceil((name.length * 3.5 * floor.length) / this.width));
    let best = null;
    for (let i = reach; i < floor.length - reach; i += Math.ceil(reach / 2)) {
      const near = (values) => values.slice(i - reach, i + reach + 1);
      const top = this.y(Math.min(...near(roof)));
      const room = this.y(Math.max(...near(floor))) - top;
      if (room > (best?.room ?? 12) && !near(this.points).some((point) => point.after_gap))
        best = { name, room, x: this.x(this.points[i].seconds), y: top + room / 2 + 4 };
    }
    return best;
  }

  /** Returns the index of the point nearest a time, or -1 if the time is inside a gap. */
  indexAt(seconds) {
    const next = this.points.findIndex((point) => point.seconds >= seconds);
    if (next <= 0) return next === 0 ? 0 : this.points.length - 1;
    const [before, after] = [
      seconds - this.points[next - 1].seconds,
      this.points[next].seconds - seconds,
    ];
    if (this.points[next].after_gap && Math.min(before, after) > 1) return -1;
    return before < after ? next - 1 : next;
  }

  /** Returns the name of the band at a place in a stack, if there is one. */
  bandAt(x, y) {
    const i = this.indexAt(this.secondsAt(x));
    let roof = 0;
    for (const { name, values } of this.stacked ? this.series : []) {
      roof += values[i] ?? 0;
      if (this.y(roof) <= y) return name;
    }
  }

  /** Draws a line at a time, or hides it for null. */
  point(seconds) {
    const x = this.x(seconds ?? 0);
    this.cursor.setAttribute("x1", x);
    this.cursor.setAttribute("x2", x);
    if (seconds === null) this.cursor.remove();
    else this.svg.append(this.cursor);
  }
}
