/** The figures are old once no new frame has come for this long. */
const STALE_MILLIS = 3500;
const MAX_LOG_ENTRIES = 300;

const data = JSON.parse(byId("data").textContent);
const view = {
  picked: "",
  seconds: null,
  verdict: null,
  charts: [],
  colours: new Map(),
  freshAt: performance.now(),
};

function summariseRun(scores) {
  const [first, ...others] = scores.kinds;
  const breaches = others
    .filter((kind) => kind.windows_over_goal > 0)
    .map((kind) => `; ${kind.name}: ${share(kind.windows_over_goal)} over its goal`);
  setText(
    byId("verdict"),
    `${others.length ? `${first.name}: ` : ""}${share(scores.windows_over_goal)} of windows were over the goal of ${millis(scores.goal_ms)}${breaches.join("")}`,
  );
  const breached = scores.windows_over_goal > 0 || document.querySelector("#kinds .ALARM");
  byId("verdict").className = breached ? "ALARM" : "";
  return [
    `${share(scores.slow_pages)} of pages slow, ${share(scores.failed_pages)} failed`,
    `p99 ${millis(scores.p99_ms)}`,
    `longest breach ${count(scores.longest_breach_seconds)} s`,
    `${percent(Math.max(0, 1 - scores.miss_ratio))} of lookups kept off the backends`,
  ];
}

function summariseFleet(status) {
  // A selected headline may keep its old figures, but not its old verdict.
  if (view.verdict !== status.verdict) byId("verdict").textContent = status.headline;
  view.verdict = status.verdict;
  setText(byId("verdict"), status.headline);
  const calm =
    ["WITHIN_GOAL", "NO_PAGES"].includes(status.verdict) &&
    !document.querySelector("#kinds .ALARM");
  byId("verdict").classList.toggle("ALARM", !calm);
  const doubtful = status.notices.some(({ topic }) => topic === "unheard" || topic === "old");
  byId("verdict").classList.toggle("WARNING", doubtful && status.verdict === "WITHIN_GOAL");
  const notices = new Map(status.notices.map((notice) => [notice.topic, notice]));
  setChildren(byId("notices"), "notice", notices, (item, notice) => {
    item.classList.add(notice.level);
    setText(item, notice.text);
  });
  byId("standby").hidden = status.role === "LEADING";
  setText(
    byId("role"),
    `This controller is ${status.role.toLowerCase()}, so its moves are advice only.`,
  );
  setText(byId("leader"), status.leader ? `${status.leader} leads` : "");
  if (status.leader_http) byId("leader").href = `${location.protocol}//${status.leader_http}/`;
  else byId("leader").removeAttribute("href");
  const traffic = () => [
    `${count(status.pages_per_second)} pages/s, ${count(status.failed_pages_per_second)} failing`,
    `${percent(status.hit_ratio)} of lookups kept off the backends`,
  ];
  return [
    ...(status.hit_ratio === null ? [] : traffic()),
    `${status.servers_heard} of ${status.servers_known} servers heard`,
    `${status.allocator}, policy ${status.policy.counter}`,
  ];
}

function whenLastHeard() {
  const [gap] = gapAtTheEnd(data);
  const when = gap
    ? `at ${formatTime(data, gap[0])}, when a controller was last heard`
    : "at the end of the run";
  return blameInBreaches(data, "") === null
    ? when
    : `blame while over the goal, and the rest ${when}`;
}

function draw() {
  setText(byId("title"), data.title);
  if (!data.scores && !data.status) {
    setText(byId("verdict"), "No controller has finished a round.");
    return;
  }
  drawKinds(data);
  const facts = data.scores ? summariseRun(data.scores) : summariseFleet(data.status);
  setText(byId("facts"), facts.join(" · "));
  setText(byId("backends-when"), data.live ? "in the last 5 s" : whenLastHeard());
  drawZones(data);
  drawOtherBlame(data);
  view.colours = coloursOf(data.frames);
  view.charts = drawCharts(data, view.colours);
  pick(view.picked);
}

/** Singles out a backend everywhere, or none for "". */
function pick(name) {
  view.picked = name;
  for (const shape of document.querySelectorAll("[data-series]:not([data-series=''])")) {
    shape.classList.toggle("dimmed", name !== "" && shape.dataset.series !== name);
  }
  drawBackends(data, view.colours, name);
  drawDetails(data, name);
  if (data.live) showKeysOf(name);
  drawCauses(data, name);
  drawLogs(data, name);
  point(view.seconds);
}

/** Shows each chart's values at a time, or its latest for null. */
function point(seconds) {
  view.seconds = seconds;
  for (const chart of view.charts) {
    chart.point(seconds);
    setText(chart.svg.parentNode.querySelector(".readout"), readout(chart, seconds, view.picked));
  }
}

function listenToChart(svg) {
  const chart = () => view.charts.find((each) => each.svg === svg);
  svg.onpointermove = (event) => point(chart()?.secondsAt(event.offsetX) ?? null);
  svg.onpointerleave = (event) => event.pointerType === "mouse" && point(null);
  svg.onpointercancel = () => point(null); // The finger has begun to scroll.
  svg.onclick = (event) => {
    svg.onpointermove(event);
    const band = chart()?.bandAt(event.offsetX, event.offsetY);
    if (view.colours.has(band)) pick(band);
  };
  svg.onkeydown = (event) => {
    const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    if (!step || !chart()) return;
    const { points, axes } = chart();
    const at = view.seconds ?? axes.to;
    const next =
      step < 0 ? points.findLast((p) => p.seconds < at) : points.find((p) => p.seconds > at);
    point(next?.seconds ?? at);
  };
}

function listen() {
  for (const svg of document.querySelectorAll("svg")) listenToChart(svg);
  byId("pick").onchange = (event) => pick(event.target.value);
  byId("backends").onclick = (event) => {
    const row = event.target.closest("tr");
    if (row && !isSelected(row)) pick(row.dataset.key === view.picked ? "" : row.dataset.key);
  };
  byId("backends").onkeydown = (event) => {
    const row = event.target.closest("tr");
    const next = { ArrowUp: row.previousElementSibling, ArrowDown: row.nextElementSibling }[
      event.key
    ];
    if (!next) return;
    event.preventDefault();
    next.querySelector("button").focus();
    pick(next.dataset.key);
  };
  addEventListener("keydown", (event) => {
    if (event.key !== "Escape") return;
    view.seconds = null;
    pick("");
  });
  addEventListener("pointerdown", (event) => {
    if (event.pointerType !== "mouse" && !event.target.closest("svg")) point(null);
  });
  addEventListener("resize", draw);
}

async function ask(path) {
  const url = new URL(path, location.origin + location.pathname);
  return (await fetch(url, { signal: AbortSignal.timeout(5000) })).json();
}

/** Keeps what only this page still knows, as after the controller has restarted. */
function joined(known, latest) {
  const keys = new Set(latest.map(keyOf));
  const older = known
    .filter((entry) => !keys.has(keyOf(entry)))
    .sort((a, b) => a.end_seconds - b.end_seconds);
  return [...older.slice(-MAX_LOG_ENTRIES), ...latest];
}

/** Adds the controller's new frames, asking for its whole history if some were missed. */
async function update() {
  const seen = data.frames.at(-1)?.seconds;
  let latest = await ask("latest");
  const overlap = () => latest.frames.findIndex((frame) => frame.seconds === seen);
  if (overlap() < 0) latest = await ask("history");
  const added = latest.frames.slice(overlap() + 1);
  if (added.length === 0) return;
  added[0].after_gap ||= overlap() < 0;
  const oldest = added.at(-1).seconds - latest.max_frames;
  const kept = data.frames.filter(
    (frame) => frame.seconds > oldest && frame.seconds < added[0].seconds,
  );
  Object.assign(data, latest, {
    frames: [...kept, ...added],
    timeline: joined(data.timeline, latest.timeline),
    moves: joined(data.moves, latest.moves),
  });
  askAgainIfUnanswered();
  view.freshAt = performance.now();
  warnIfStale();
  draw();
}

function warnIfStale() {
  const age = performance.now() - view.freshAt;
  byId("stale").hidden = age < STALE_MILLIS;
  document.body.classList.toggle("stale", age >= STALE_MILLIS);
  byId("age").textContent = count(age / 1000);
}

function keepUpdating() {
  // A failure shows as old figures.
  update()
    .catch(console.warn)
    .finally(() => setTimeout(keepUpdating, 1000));
}

draw();
listen();
if (data.live) {
  byId("ask-again").onclick = askAboutKeys;
  keepUpdating();
  setInterval(warnIfStale, 500);
}
