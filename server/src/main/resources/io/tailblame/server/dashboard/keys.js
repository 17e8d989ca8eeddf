// The picked backend's slow pages and hot keys. Every server is asked for these, so the page asks
// only at a click. No key is in the page's own data, or in a saved report.

/** Arrow keys pass over a backend sooner than this. */
const SETTLE_MILLIS = 200;
const SILENCES = {
  OLDER_RELEASE: "an older release",
  NO_LINK: "no link",
  TIMED_OUT: "no answer in time",
};
const NAMES_SHOWN = 8;

const inquiry = { backend: "", number: 0, timer: 0, unanswered: false };

export function showKeysOf(backend) {
  if (backend === inquiry.backend) return;
  inquiry.backend = backend;
  inquiry.number++;
  clearTimeout(inquiry.timer);
  byId("keys").hidden = backend === "";
  byId("to-keys").hidden = backend === "";
  byId("to-keys").textContent = `Slow pages and hot keys of ${backend}`;
  byId("keys-backend").textContent = backend;
  forgetKeys();
  if (backend !== "") inquiry.timer = setTimeout(askAboutKeys, SETTLE_MILLIS);
}

function forgetKeys() {
  for (const body of document.querySelectorAll("#keys tbody")) body.replaceChildren();
  for (const note of document.querySelectorAll("#keys p")) note.textContent = "Asking the servers…";
}

/** Call it when the controller is known to be up. An error that it gave itself stands. */
export function askAgainIfUnanswered() {
  if (inquiry.unanswered && inquiry.backend !== "") askAboutKeys();
}

export function askAboutKeys() {
  inquiry.unanswered = false;
  inquiry.number++;
  forgetKeys();
  inquire("slow", drawSlowPages);
  inquire("hot", drawHotKeys);
}

/** Draws the answer, unless a later question has been asked. */
async function inquire(path, draw) {
  const { backend, number } = inquiry;
  let note;
  let response;
  try {
    response = await fetch(new URL(path, location.origin + location.pathname), {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({ backend, limit: 10 }),
      signal: AbortSignal.timeout(10_000),
    });
    if (!response.ok) throw new Error(await response.text());
    const finding = await response.json();
    if (number === inquiry.number) note = `${draw(finding)} ${describeTurnout(finding.servers)}`;
  } catch (failure) {
    if (number === inquiry.number) inquiry.unanswered ||= response === undefined;
    note = `The controller gave no answer: ${failure.message}`;
  }
  if (number === inquiry.number) byId(`${path}-note`).textContent = note.trim();
}

const clockTime = (secondsAgo) => formatTime({ live: true }, Date.now() / 1000 - secondsAgo);

function describeTurnout({ answered, missing }) {
  const silent = Object.entries(missing).map(([name, why]) => `${name} (${SILENCES[why]})`);
  const more = silent.length > NAMES_SHOWN ? ` and ${silent.length - NAMES_SHOWN} more` : "";
  const names = silent.length
    ? ` No word from ${silent.slice(0, NAMES_SHOWN).join(", ")}${more}.`
    : "";
  return `${answered} of ${answered + silent.length} servers answered at ${clockTime(0)}.${names}`;
}

const numbered = (rows) => new Map(rows.map((row, i) => [String(i), row]));

function drawSlowPages({ servers, pages }) {
  setChildren(byId("slow"), "slow-page", numbered(pages), (row, page) => {
    const parts = Object.entries(page.seconds_by)
      .filter(([, seconds]) => seconds >= 0.02 * page.seconds)
      .map(([part, seconds]) => `${part} ${millis(seconds * 1000)}`);
    row.classList.toggle("ALARM", page.verdict !== "NEAR");
    fillCells(row.children, [
      `${clockTime(page.seconds_ago)} ${page.server}`,
      page.kind,
      `${millis(page.seconds * 1000)}, ${page.verdict.toLowerCase()}`,
      page.key ?? page.blame,
      [parts.join(", "), page.error].filter(Boolean).join("; "),
    ]);
  });
  return pages.length === 0 && servers.answered > 0
    ? "It has held up no page that came near its goal in the last 10 minutes."
    : "";
}

function drawHotKeys(finding) {
  const draw = (measure, format) =>
    setChildren(byId(`by-${measure}`), "hot-key", numbered(finding[`by_${measure}`]), (row, each) =>
      fillCells(row.children, [each.key, format(each[`${measure}_per_second`])]),
    );
  const rate = (perSecond) => (perSecond < 10 ? perSecond.toFixed(2) : count(perSecond));
  draw("reads", rate);
  draw("fetches", rate);
  draw("bytes", size);
  return "";
}
