const ifAny = (amount, text) => (amount > 0 ? text : NO_DATA);

export const share = (part) => `${+(100 * part).toPrecision(3)}%`;

const perSecond = (rate) => (rate < 10 ? rate.toFixed(1) : count(rate));

function fillCells(cells, texts) {
  for (const [i, text] of texts.entries()) setText(cells[i], text);
}

/** Rows stay in order of name, so that none moves from under the pointer. */
export function drawBackends(data, colours, picked) {
  const status = data.status ?? { backends: {} };
  const backends = new Map(Object.entries(status.backends));
  setChildren(byId("backends"), "backend", backends, (row, backend, name) => {
    row.classList.toggle("picked", name === picked);
    row.classList.toggle("ALARM", backend.failing);
    row.querySelector("button").ariaPressed = name === picked;
    row.querySelector(".swatch").style.background = colours.get(name);
    setText(row.querySelector(".name"), name);
    fillCells(row.querySelectorAll("td"), figuresOf(data, name));
    row.lastElementChild.classList.toggle("WARNING", backend.feed_silent_on.length > 0);
  });
  const names = [...new Set([...colours.keys(), picked || undefined])].filter(Boolean);
  const choices = new Map([["", "All backends"], ...names.map((name) => [name, name])]);
  setChildren(byId("pick"), "choice", choices, (option, label, name) => {
    option.value = name;
    setText(option, label);
  });
  if (byId("pick").value !== picked) byId("pick").value = picked;
}

function figuresOf(data, name) {
  const { status } = data;
  const backend = status.backends[name];
  const { known, backends: blames } = status.shown_blame;
  const blame = blameInBreaches(data, name) ?? (known ? (blames[name] ?? 0) : null);
  const shared = backend.shared_fetches_per_second;
  return [
    blame === null ? NO_DATA : percent(blame),
    ifAny(backend.fetches_per_second, percent(backend.failure_ratio)),
    ifAny(backend.lookups_per_second, percent(backend.hit_ratio)),
    backend.more_space,
    percent(backend.share),
    (backend.pinned ? "pinned at " : "") + percent(backend.ideal_share),
    size(backend.held_bytes),
    count(backend.lookups_per_second),
    count(backend.fetches_per_second),
    shared === null ? NO_DATA : count(shared),
    ifAny(backend.fetch_p99_seconds, millis(backend.fetch_p99_seconds * 1000)),
    feedOf(backend),
  ];
}

function feedOf({ conditions, feed_age_seconds: age }) {
  if (conditions.immutable) return "immutable";
  return age < 0 ? "no feed" : millis(age * 1000);
}

/** Accounts for the blame that no row has. */
export function drawOtherBlame(data) {
  const blame = data.status?.shown_blame ?? { peers: 0, outside: 0 };
  const peers = meanInBreaches(data, (frame) => frame.blame_on_peers) ?? blame.peers;
  const outside = meanInBreaches(data, (frame) => frame.blame_outside) ?? blame.outside;
  const breaches = measuredBreaches(data);
  const unseen = breaches.filter((breach) => !breach.seen).length / breaches.length;
  const sentences = [
    data.live && blame.kind && `The blame is for ${blame.kind} pages, which miss their goal.`,
    peers + outside > 0 &&
      `Peers have ${percent(peers)} of the blame, and time outside the cache, such as a server's pause, ${percent(outside)}.`,
    unseen > 0 &&
      `No controller saw ${percent(unseen)} of the time over the goal, so that time has no blame.`,
  ];
  setText(byId("other-blame"), sentences.filter(Boolean).join(" "));
}

/** Returns entries for what a run's controllers could not put on the timeline. */
function unseenEntries(data) {
  if (data.live) return [];
  const entry = (level, text) => (span) => ({
    start_seconds: span[0],
    end_seconds: span[1],
    notice: { topic: text, level, text },
  });
  return [
    ...withNoController(data).map(entry("WARNING", "no controller was heard")),
    ...unseenBreaches(data).map(
      entry("ALARM", "clients were OVER the goal, and no controller saw that"),
    ),
  ];
}

export function drawZones(data) {
  const zones = new Map(Object.entries(data.status?.zones ?? {}));
  setChildren(byId("zones"), "notice", zones, (item, zone, name) => {
    const { servers_heard: heard, servers_known: known } = zone;
    item.classList.toggle("ALARM", heard === 0);
    item.classList.toggle("WARNING", heard > 0 && heard < known);
    setText(item, `Zone ${name}: ${heard} of ${known} servers heard, ${size(zone.capacity_bytes)}`);
  });
}

/**
 * A minor kind is meant to give way, so its row raises no alarm. A run of one kind has no row,
 * since its scores head the report.
 */
export function drawKinds(data) {
  const listed = data.scores?.kinds.length === 0 ? [] : (data.status?.kinds ?? []);
  const kinds = new Map(listed.map((kind) => [kind.name, kind]));
  byId("kinds-of-page").hidden = kinds.size === 0;
  setChildren(byId("kinds"), "kind", kinds, (row, kind, name) => {
    const scores = data.scores?.kinds.find((each) => each.name === name);
    const { breached, p99, failed, thin, standing } = scores ? overTheRun(scores) : lately(kind);
    row.classList.toggle("ALARM", !kind.minor && breached);
    fillCells(row.children, [
      name,
      p99,
      millis(kind.goal_seconds * 1000),
      failed,
      thin,
      perSecond(kind.pages_per_second),
      String(kind.priority),
      standing,
    ]);
  });
}

function lately(kind) {
  const pages = kind.pages_per_second;
  const failing = kind.verdict === "FAILING";
  return {
    breached: failing || kind.verdict === "OVER_GOAL",
    p99: failing ? NO_DATA : ifAny(pages, millis(kind.p99_seconds * 1000)),
    failed: ifAny(pages, percent(kind.failed_pages_per_second / pages)),
    thin: ifAny(pages, percent(kind.thin_ratio)),
    standing: kind.standing,
  };
}

function overTheRun(scores) {
  const over = scores.windows_over_goal;
  return {
    breached: over > 0,
    p99: millis(scores.p99_ms),
    failed: percent(scores.failed_pages),
    thin: percent(scores.thin_pages),
    standing: over > 0 ? `over its goal in ${share(over)} of windows` : "within its goal",
  };
}

/** Each cell's bar is that cause's part of its backend's fetches. */
export function drawCauses(data, picked) {
  const counters = [...document.querySelectorAll("[data-counter]")].map((th) => th.dataset.counter);
  const backends = new Map(Object.entries(data.status?.backends ?? {}));
  setChildren(byId("causes"), "cause", backends, (row, backend, name) => {
    const rates = counters.map((counter) => backend.per_second[counter] ?? 0);
    const all = rates.reduce((sum, rate) => sum + rate) || 1;
    row.classList.toggle("picked", name === picked);
    fillCells(row.children, [name, ...rates.map(perSecond)]);
    for (const [i, cell] of row.querySelectorAll("td").entries()) {
      cell.style.backgroundSize = `${percent(rates[i] / all)} 100%`;
    }
  });
}

/** Shows all that is known of the picked backend, with the columns that a phone has no room for. */
export function drawDetails(data, picked) {
  const backend =
    picked && Object.hasOwn(data.status?.backends ?? {}, picked) && data.status.backends[picked];
  byId("details").hidden = !backend;
  if (!backend) return;
  const headings = [...document.querySelectorAll(".headings th")].slice(1);
  const figures = new Map([
    ...figuresOf(data, picked).map((text, i) => [headings[i].textContent, text]),
    ["local hits", ifAny(backend.lookups_per_second, percent(backend.local_hit_ratio))],
    ...Object.entries(backend.per_second).map(([label, rate]) => [
      `${label.replaceAll("_", " ")}/s`,
      perSecond(rate),
    ]),
  ]);
  setText(byId("details-name"), picked);
  setChildren(byId("figures"), "figure", figures, (item, text, label) =>
    fillCells(item.children, [label, text]),
  );
}

/** Shares are always creeping, so smaller moves are shown only for a picked backend. */
const NOTABLE_MOVE = 0.005;

/** A move too small to show is left out, but not a reason for making none. */
const isWorthARow = ({ from, to }, picked) =>
  from === to || (picked ? percent(from) !== percent(to) : Math.abs(to - from) >= NOTABLE_MOVE);

export const keyOf = (entry) => `${entry.start_seconds} ${entry.notice?.topic ?? entry.backend}`;

function drawLog(id, data, entries, describe) {
  const latestFirst = entries.toSorted((a, b) => b.start_seconds - a.start_seconds);
  const items = new Map(latestFirst.map((entry) => [keyOf(entry), entry]));
  setChildren(byId(id), "entry", items, (item, entry) => {
    const lasted = Math.round(entry.end_seconds - entry.start_seconds);
    const when = formatTime(data, entry.start_seconds) + (lasted ? ` for ${lasted} s` : "");
    item.className = entry.notice?.level ?? "";
    fillCells(item.children, [when, ...describe(entry)]);
  });
}

export function drawLogs(data, picked) {
  const concerns = (backend) => !picked || !backend || backend === picked;
  const timeline = [...data.timeline, ...unseenEntries(data)].filter((entry) =>
    concerns(entry.notice.backend),
  );
  drawLog("timeline", data, timeline, (entry) => [entry.notice.text]);
  const moves = data.moves.filter((move) => concerns(move.backend) && isWorthARow(move, picked));
  drawLog("moves", data, moves, describeMove);
}

/** A reason ends with what the move does. That goes first, and the evidence goes under it. */
function describeMove({ backend, from, to, reason }) {
  const evidence = reason.split("; ");
  const effect = evidence.pop();
  return [
    `${backend} ${percent(from)} → ${percent(to)}: ${effect}`,
    evidence.length ? `It ${evidence.join("; ")}.` : "",
  ];
}
