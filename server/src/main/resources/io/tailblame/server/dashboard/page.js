// Runs in one module with charts.js.

const SHARE = 0,
  BLAME = 1,
  HITS = 2,
  FEED_AGE = 3;
const MAX_POINTS = 12000;
const mean = (values) => values.reduce((sum, value) => sum + value) / values.length;
const highest = (values) => Math.max(...values);
const byId = (id) => document.getElementById(id);
const percent = (part) => `${(100 * part).toFixed(1)}%`;
const count = (value) => Math.round(value).toLocaleString("en");
const millis = (ms) =>
  ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${ms.toFixed(ms > 0 && ms < 10 ? 1 : 0)} ms`;

function size(bytes) {
  const step = Math.min(3, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** step).toFixed(step ? 1 : 0)} ${["B", "KB", "MB", "GB"][step]}`;
}

function formatTime(data, seconds) {
  if (data.live) return new Date(seconds * 1000).toLocaleTimeString("en-GB");
  return `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;
}

/** Gives neighbours in the stack hues that are far apart. */
function coloursOf(frames) {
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
  const periods = new Map();
  for (const frame of frames) {
    const start = Math.floor(frame.seconds / length);
    periods.set(start, [...(periods.get(start) ?? []), frame]);
  }
  return [...periods.values()];
}

function drawCharts(data, colours) {
  const { frames, measured } = data;
  const times = [...frames, ...measured].map((point) => point.seconds);
  const span = {
    from: Math.min(...times),
    to: Math.max(...times),
    formatTime: (seconds) => formatTime(data, seconds),
  };
  const chart = (id, top, formatValue) => new Chart(byId(id), { ...span, top, formatValue });
  const thousandths = (value) => `${value / 10}%`;
  const fleet = (name, points, read) => [
    { name, colour: "var(--ink)", points: points.map((p) => [p.seconds, read(p)]) },
  ];
  const periods = periodsOf(frames, colours.size);
  const backends = (field, merge = mean) =>
    [...colours].map(([name, colour]) => ({
      name,
      colour,
      isBackend: true,
      points: periods.map((period) => [
        period.at(-1).seconds,
        merge(period.map((frame) => frame.backends[name]?.[field] ?? 0)),
      ]),
    }));

  const goalMs = data.status.goal_seconds * 1000;
  const p99 = measured.length ? measured : frames;
  const worstMs = Math.max(...p99.map((point) => point.p99_ms));
  chart("p99", goalMs * Math.max(2, Math.ceil(worstMs / goalMs)), millis)
    .rule(goalMs, "limit")
    .lines(fleet("p99", p99, (point) => point.p99_ms));
  chart("blame", 1000, thousandths).stack(backends(BLAME));
  chart("share", 1000, thousandths).stack(backends(SHARE));
  chart("hits", 1000, thousandths).lines(backends(HITS));
  const withFeeds = backends(FEED_AGE, highest).filter((series) => series.points.at(-1)[1] >= 0);
  chart("feed", 2000, millis).lines(withFeeds);
  chart("heard", 1000, thousandths).lines(fleet("heard", frames, (frame) => frame.coverage));
}

function fillTable(id, colours, rows) {
  const body = byId(id).tBodies[0];
  body.replaceChildren();
  for (const [name, ...cells] of rows) {
    const row = body.insertRow();
    const swatch = Object.assign(document.createElement("span"), { className: "swatch" });
    swatch.style.background = colours.get(name);
    row.insertCell().append(swatch, name);
    for (const cell of cells) row.insertCell().textContent = cell;
    row.onpointerenter = () => pick(name);
  }
  body.onpointerleave = () => pick(null);
}

let picked = null;

function pick(name) {
  picked = name;
  document.body.classList.toggle("picking", name !== null);
  for (const shape of document.querySelectorAll("[data-backend]")) {
    shape.classList.toggle("picked", shape.dataset.backend === name);
  }
}

/** A move too small to show is left out, but not a reason for making none. */
const isWorthARow = (move) => move.from === move.to || percent(move.from) !== percent(move.to);

function drawTables(data, colours) {
  const backends = Object.entries(data.status.backends).sort(
    ([, a], [, b]) => b.blame - a.blame || b.share - a.share,
  );
  fillTable(
    "backends",
    colours,
    backends.map(([name, b]) => [
      name,
      percent(b.share),
      b.pinned ? "pinned" : percent(b.ideal_share),
      size(b.held_bytes),
      percent(b.blame),
      count(b.lookups_per_second),
      percent(b.hit_ratio),
      count(b.fetches_per_second),
      millis(b.fetch_p99_seconds * 1000),
      b.feed_age_seconds < 0 ? "no feed" : millis(b.feed_age_seconds * 1000),
      [...data.status.moves, ...data.moves].find((move) => move.backend === name)?.reason ?? "",
    ]),
  );
  fillTable(
    "moves",
    colours,
    data.moves
      .filter(isWorthARow)
      .map((move) => [
        move.backend,
        formatTime(data, move.start_seconds),
        `${Math.round(move.end_seconds - move.start_seconds) + 1} s`,
        percent(move.from),
        percent(move.to),
        move.reason,
      ]),
  );
}

function summarise({ status, live }) {
  const over = status.p99_seconds > status.goal_seconds;
  const verdict = Object.assign(document.createElement("strong"), {
    className: over ? "over" : "",
    textContent: `p99 ${millis(status.p99_seconds * 1000)}, ${over ? "over" : "within"} the goal of ${millis(status.goal_seconds * 1000)}`,
  });
  const facts = [
    `${count(status.pages_per_second)} pages/s, ${count(status.failed_pages_per_second)} failing`,
    `${status.servers_heard} of ${status.servers_known} servers heard`,
    `${status.allocator}, policy ${status.policy.counter}`,
    status.role === "LEADING"
      ? "leading"
      : `${status.role.toLowerCase()}: its moves are advice only`,
  ];
  byId("summary").replaceChildren(live ? "" : "At the end: ", verdict, ` · ${facts.join(" · ")}`);
}

function draw(data) {
  byId("title").textContent = data.title;
  if (!data.status) {
    byId("summary").textContent = "No controller has finished a round.";
    return;
  }
  const colours = coloursOf(data.frames);
  summarise(data);
  drawCharts(data, colours);
  drawTables(data, colours);
  pick(picked);
}

/** Adds the controller's newest frames to `data`, or says that the picture has gone stale. */
async function update(data) {
  try {
    const url = new URL("latest", location.origin + location.pathname);
    const latest = await (await fetch(url, { signal: AbortSignal.timeout(5000) })).json();
    const seen = data.frames.at(-1)?.seconds ?? 0;
    const frames = [...data.frames, ...latest.frames.filter((frame) => frame.seconds > seen)];
    Object.assign(data, latest, { frames: frames.slice(-latest.max_frames) });
    byId("warning").hidden = true;
  } catch {
    byId("warning").textContent = "The controller is not answering, so these figures are old.";
    byId("warning").hidden = false;
  }
  draw(data);
  setTimeout(update, 1000, data);
}

function start(data) {
  draw(data);
  addEventListener("resize", () => draw(data));
  if (data.live) setTimeout(update, 1000, data);
}

start(JSON.parse(byId("data").textContent));
