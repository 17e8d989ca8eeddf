// The places of a backend's figures in a frame.
const [SHARE, BLAME, HITS, FAILURES, FEED_AGE] = [0, 1, 2, 3, 4];
const MAX_POINTS = 12000;
const GAP_SECONDS = 3;
const LONGEST_PAUSE_SECONDS = 30;
const ALL_HEARD = 1000;
const NAMED_IN_A_READOUT = 3;
const mean = (values) => values.reduce((sum, value) => sum + value) / values.length;
const highest = (values) => Math.max(...values);

/** Gives neighbours in the stack hues that are far apart. */
export function coloursOf(frames) {
  const names = [...new Set(frames.flatMap((frame) => Object.keys(frame.backends)))].sort();
  return new Map(
    names.map((name, i) => [name, `hsl(${(210 + i * 137.5) % 360} 55% ${[46, 56, 38][i % 3]}%)`]),
  );
}

/** Splits frames into periods long enough that a chart of all backends has a bounded size. */
function periodsOf(frames, backends) {
  if (frames.length * backends <= MAX_POINTS) return frames.map((frame) => [frame]);
  const seconds = frames.at(-1).seconds - frames[0].seconds;
  // A power of two, so that the periods stay put as frames are added.
  const length = 2 ** Math.ceil(Math.log2((seconds * backends) / MAX_POINTS));
  const periodOf = (frame) => Math.floor(frame.seconds / length);
  const periods = [];
  for (const [i, frame] of frames.entries()) {
    if (i === 0 || frame.after_gap || periodOf(frame) !== periodOf(frames[i - 1])) periods.push([]);
    periods.at(-1).push(frame);
  }
  return periods;
}

/** Returns the [from, to] of each stretch of frames that pass a test, from the frame before it. */
function spansOf(frames, test) {
  const spans = [];
  for (const [i, frame] of frames.entries()) {
    if (i === 0 || !test(frame)) continue;
    if (spans.at(-1)?.[1] === frames[i - 1].seconds) spans.at(-1)[1] = frame.seconds;
    else spans.push([frames[i - 1].seconds, frame.seconds]);
  }
  return spans;
}

/** Returns powers of ten that take in every value, with room above and below the goal. */
function decadesAround(goalMs, values) {
  const top = Math.max(2 * goalMs, ...values);
  const ticks = [
    10 ** Math.floor(Math.log10(Math.max(goalMs / 100, Math.min(goalMs / 5, ...values)))),
  ];
  while (ticks.at(-1) < top) ticks.push(10 * ticks.at(-1));
  return ticks;
}

/** Returns the [from, to] of a run's end that no controller saw, in a list of one or none. */
export function gapAtTheEnd({ frames, measured }) {
  const [from, to] = [frames.at(-1)?.seconds, measured.at(-1)?.seconds];
  return to - from > GAP_SECONDS ? [[from, to]] : [];
}

export const withNoController = (data) => [
  ...spansOf(data.frames, (frame) => frame.after_gap),
  ...gapAtTheEnd(data),
];

const isBreach = (frame) => ["OVER_GOAL", "FAILING"].includes(frame.verdict);

/** Returns the scored windows that clients found over the goal, and whether a controller did. */
export function measuredBreaches({ frames, measured, scores }) {
  const length = measured[1]?.seconds - measured[0]?.seconds || GAP_SECONDS;
  // A frame tells of the time before it, and a long run keeps only the worst of several.
  const step = (frames.at(-1)?.seconds - frames[0]?.seconds) / frames.length;
  const alarms = frames.filter(isBreach).map((frame) => frame.seconds);
  // A paused server's pages are reported only once it is heard again.
  const reportedBy = (to) => {
    const awaited = frames.filter(
      ({ seconds }) => seconds >= to && seconds <= to + LONGEST_PAUSE_SECONDS,
    );
    return awaited.find(({ heard }) => heard === ALL_HEARD)?.seconds ?? to;
  };
  return measured
    .filter(({ seconds, p99_ms }) => seconds >= scores?.warmup_seconds && p99_ms > scores.goal_ms)
    .map(({ seconds }) => {
      const to = seconds + length;
      const wasWatched = frames.some(
        (frame) => frame.seconds > seconds - step && frame.seconds <= to,
      );
      const latest = (wasWatched ? reportedBy(to) : to) + 2 * step;
      return { from: seconds, to, seen: alarms.some((at) => at > seconds - step && at <= latest) };
    });
}

/** Returns the [from, to] of each stretch of those that no controller saw. */
export function unseenBreaches(data) {
  const spans = [];
  for (const { from, to } of measuredBreaches(data).filter((breach) => !breach.seen)) {
    if (spans.at(-1)?.[1] >= from) spans.at(-1)[1] = to;
    else spans.push([from, to]);
  }
  return spans;
}

export const blameInBreaches = (data, name) =>
  meanInBreaches(data, (frame) => frame.backends[name]?.[BLAME]);

/** Returns the mean of a frame's part over a report's scored breaches of any kind, or null. */
export function meanInBreaches({ frames, scores }, read) {
  const breaches = frames.filter(
    (frame) => frame.seconds > scores?.warmup_seconds && (isBreach(frame) || frame.blamed_kind),
  );
  const parts = breaches.map((frame) => Math.max(0, read(frame) ?? 0) / 1000);
  return parts.length ? mean(parts) : null;
}

/** Draws every chart, and returns them. */
export function drawCharts(data, colours) {
  const { frames, measured } = data;
  const times = [frames[0], frames.at(-1), measured[0], measured.at(-1)]
    .filter(Boolean)
    .map((point) => point.seconds);
  if (times.length === 0) return [];
  const span = { from: Math.min(...times), to: Math.max(...times) };
  const gaps = [
    ...spansOf(frames, (frame) => frame.after_gap || frame.verdict === "NO_SERVERS"),
    ...gapAtTheEnd(data),
  ];
  const chart = (id, points, axes) =>
    new Chart(byId(id), points, {
      ...span,
      formatTime: (at) => formatTime(data, at),
      ...axes,
    }).shade(points === measured ? [] : gaps, "gap", "no data");
  const parts = { ticks: [0, 500, 1000], format: (value) => `${+(value / 10).toFixed(1)}%` };
  const known = (value) => ((value ?? -1) < 0 ? null : value);
  const fleet = (points, field) => [
    { name: "", colour: "var(--ink)", values: points.map((point) => known(point[field])) },
  ];

  const periods = periodsOf(frames, colours.size);
  const points = periods.map((period) => ({
    seconds: period[0].seconds,
    after_gap: period[0].after_gap,
  }));
  const series = (name, colour, read, merge = mean) => ({
    name,
    colour,
    values: periods.map((period) => {
      const values = period.map(read).filter((value) => known(value) !== null);
      return values.length ? merge(values) : null;
    }),
  });
  const backends = (field, merge) =>
    [...colours].map(([name, colour]) =>
      series(name, colour, (frame) => frame.backends[name]?.[field], merge),
    );

  const goalMs = data.scores?.goal_ms ?? data.status.goal_seconds * 1000;
  const warmup =
    data.scores?.warmup_seconds > span.from ? [[span.from, data.scores.warmup_seconds]] : [];
  const windows = measured.length ? measured : frames;
  const p99 = fleet(windows, "p99_ms");
  const p99Ticks = decadesAround(goalMs, p99[0].values.filter(Boolean));
  const p99Chart = chart("p99", windows, { ticks: p99Ticks, logarithmic: true, format: millis })
    .shade(
      spansOf(frames, (frame) => frame.verdict === "FAILING" && !frame.after_gap),
      "failing",
      "pages fail",
    )
    .shade(warmup, "warmup", "warm-up")
    .limit(goalMs, `goal ${millis(goalMs)}`)
    .lines(p99);
  for (const { start_seconds, notice } of data.timeline) {
    if (notice.level === "EVENT" && start_seconds >= span.from)
      p99Chart.upright(start_seconds, "event");
  }
  const pages = fleet(frames, "pages_per_second");
  const mostPages = Math.max(2, ...pages[0].values);
  const feedAges = backends(FEED_AGE, highest);
  const oldestMs = highest([2000, ...feedAges.map(({ values }) => highest(values))]);
  const oldest = 2000 * Math.ceil(oldestMs / 2000);
  // Blame among the pages that a controller heard of says nothing of a breach that it missed.
  const unseen = unseenBreaches(data);
  const isUnseen = ({ seconds }) => unseen.some(([from, to]) => seconds > from && seconds <= to);
  const blamed = points.map((point, i) => ({
    ...point,
    kind: periods[i].find((frame) => frame.blamed_kind)?.blamed_kind,
  }));
  const blame = [
    ...backends(BLAME),
    series("(peers)", "#7d8799", (frame) => frame.blame_on_peers ?? 0),
    series("(outside)", "#a9b1bf", (frame) => frame.blame_outside ?? 0),
  ].map((each) => ({
    ...each,
    values: each.values.map((value, i) => (isUnseen(points[i]) ? null : value)),
  }));
  return [
    p99Chart,
    chart("blame", blamed, parts).shade(unseen, "gap", "no data").stack(blame),
    chart("share", points, parts).stack(backends(SHARE)),
    chart("hits", points, { ...parts, lowIsBad: true }).lines(backends(HITS)),
    chart("failures", points, parts).lines(backends(FAILURES, highest)),
    chart("feed", points, { ticks: [0, oldest / 2, oldest], format: millis }).lines(feedAges),
    chart("pages", frames, { ticks: [0, mostPages], format: count }).lines(pages),
    chart("heard", frames, parts).lines(fleet(frames, "heard")),
  ];
}

/** Returns a chart's values at a time, or its latest: the picked backend's, or the worst few. */
export function readout(chart, seconds, picked) {
  const i = chart.indexAt(seconds ?? chart.axes.to);
  const time = chart.axes.formatTime(chart.points[i]?.seconds ?? seconds ?? chart.axes.to);
  const values = chart.series
    .filter(
      ({ name, values }) => (values[i] ?? null) !== null && (!picked || !name || name === picked),
    )
    .sort((a, b) => (chart.axes.lowIsBad ? -1 : 1) * (b.values[i] - a.values[i]))
    .slice(0, NAMED_IN_A_READOUT)
    .map(({ name, values }) => `${name} ${chart.axes.format(values[i])}`.trim());
  const without = chart.points[i]?.verdict === "FAILING" ? "pages fail" : "no data";
  const kind = chart.points[i]?.kind ? ` · for ${chart.points[i].kind}` : "";
  return `${time}${kind} · ${values.join(" · ") || without}`;
}
