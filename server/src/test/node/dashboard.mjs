// Uses the dashboard in Chromium, as the person on call would: node dashboard.mjs SUITE URL
// DashboardTest, OperationsTest and QuestionsTest set up what each suite needs.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const [suite, url, secret] = process.argv.slice(2);
const DESKTOP = { viewport: { width: 1400, height: 800 } };
const PHONE = { viewport: { width: 390, height: 800 }, hasTouch: true, isMobile: true };

const browser = await chromium.launch({
  executablePath: execFileSync("sh", ["-c", "command -v chromium"]).toString().trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
after(() => browser.close());

/** Runs one check on a new page, which must throw no error. */
function check(name, device, steps) {
  test(name, async () => {
    const page = await (await browser.newContext(device)).newPage();
    const errors = [];
    page.on("pageerror", (error) => errors.push(error));
    page.setDefaultTimeout(60_000);
    await page.goto(url);
    await steps(page);
    await page.context().close();
    assert.deepEqual(errors, []);
  });
}

const pull = (lever) => fetch(url + lever);
const shows = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const row = (page, name) => page.locator(`#backends [data-key="${name}"]`);
const readout = (page, chart) => page.locator(`figure:has(#${chart}) .readout`);
const pieces = async (page, chart) =>
  (await page.getAttribute(`#${chart} .line`, "d")).split("M").length - 1;

async function nextFrame(page) {
  const before = await page.innerHTML("#pages");
  await pull("tick");
  await page.waitForFunction((old) => document.querySelector("#pages").innerHTML !== old, before);
}

async function assertInView(page, selector) {
  const { y, height } = await page.locator(selector).boundingBox();
  assert(y >= 0 && y + height <= page.viewportSize().height, `${selector} is at ${y}`);
}

async function assertPicked(page, name) {
  const bright = page.locator("#share [data-series]:not(.dimmed)");
  assert.deepEqual(await bright.evaluateAll((all) => all.map((each) => each.dataset.series)), [
    name,
  ]);
  assert.equal(await page.inputValue("#pick"), name);
  await assertInView(page, "#pick");
}

function live() {
  check("every backend says whether more space would help", DESKTOP, async (page) => {
    const answers = await page.locator("#backends tr > :nth-child(5)").allTextContents();
    assert.equal(answers.length, 20);
    for (const answer of answers) assert.match(answer, /^(no|yes, -\d+% fetches)$/);
    assert.match(await row(page, "reviews").textContent(), /yes/);
    assert.doesNotMatch(await row(page, "ads").textContent(), /yes/);
  });

  check(
    "a click or a key picks a backend, through scrolling and updates",
    DESKTOP,
    async (page) => {
      await row(page, "reviews").click();
      await page.mouse.wheel(0, -5000);
      await nextFrame(page);
      await assertPicked(page, "reviews");
      await row(page, "reviews").getByRole("button").press("ArrowDown");
      await nextFrame(page);
      await page.keyboard.press("ArrowDown");
      await assertPicked(page, "stock");
      await page.keyboard.press("Escape");
      assert.equal(await page.locator(".dimmed").count(), 0);
      await page.locator("#blame").click({ position: { x: 320, y: 80 } });
      await assertPicked(page, "reviews");
    },
  );

  check("each zone is shown with its servers", DESKTOP, async (page) => {
    await shows(page, "#zones li", /^Zone east: 2 of 2 servers heard, [\d.]+ .B$/);
    await shows(page, "#zones li", "Zone west: 1 of 1 servers heard");
  });

  check("the causes of a backend's fetches add up to its fetches", DESKTOP, async (page) => {
    const numbers = async (cells) =>
      (await cells.allTextContents()).map((text) => Number(text.replaceAll(",", "")));
    const causes = await numbers(page.locator('#causes [data-key="reviews"] td'));
    const fetches = (await numbers(row(page, "reviews").locator("td")))[8];
    assert(fetches > 20);
    assert(Math.abs(causes.reduce((sum, rate) => sum + rate) - fetches) < 4, `${causes}`);
  });

  check("it fits a phone, where a tap picks a backend and reads a chart", PHONE, async (page) => {
    await row(page, "recommendations").tap();
    await assertPicked(page, "recommendations");
    await shows(page, "#figures", "fetch p99");
    const latest = await readout(page, "p99").textContent();
    await page.locator("#p99").tap({ position: { x: 100, y: 80 } });
    assert.notEqual(await readout(page, "p99").textContent(), latest);
    const { scrollWidth, scrollHeight } = await page.evaluate(() => {
      const { scrollWidth, scrollHeight } = document.documentElement;
      return { scrollWidth, scrollHeight };
    });
    assert.equal(scrollWidth, 390);
    assert(scrollHeight < 4000, `it is ${scrollHeight} px tall`);
  });

  check("on a phone, the first row's details open in view", PHONE, async (page) => {
    await row(page, "ads").tap();
    await shows(page, "#figures", /fetches\/s[\d,]+if shared\d/);
    await assertInView(page, "#details");
  });

  check("a finger that scrolls from a chart, or taps beside it, frees it", PHONE, async (page) => {
    const cursor = page.locator("#p99 .cursor");
    await page.locator("#p99").tap({ position: { x: 100, y: 80 } });
    await cursor.waitFor({ state: "attached" });
    await page.locator("#facts").tap();
    assert.equal(await cursor.count(), 0);
    const { x, y } = await page.locator("#p99").boundingBox();
    const finger = await page.context().newCDPSession(page);
    const touch = (type, touchPoints) =>
      finger.send("Input.dispatchTouchEvent", { type, touchPoints });
    await touch("touchStart", [{ x: x + 100, y: y + 150 }]);
    for (let up = 10; up < 150; up += 10) {
      await touch("touchMove", [{ x: x + 100, y: y + 150 - up }]);
    }
    await touch("touchEnd", []);
    await page.waitForFunction(() => scrollY > 0);
    assert.equal(await cursor.count(), 0);
  });

  check("charts give their values at a time", DESKTOP, async (page) => {
    const { width } = await page.locator("#p99").boundingBox();
    await page.locator("#p99").hover({ position: { x: 50 + ((width - 54) * 107) / 241, y: 80 } });
    assert.match(await readout(page, "p99").textContent(), /:01:4\d · 3\d\d ms$/);
    assert.match(await readout(page, "blame").textContent(), /:01:4\d · reviews 100%/);
    const before = await readout(page, "pages").textContent();
    await page.locator("#p99").press("ArrowLeft");
    await page.locator("#p99").press("ArrowLeft");
    assert.notEqual(await readout(page, "pages").textContent(), before);
  });

  check("selected text stays selected, and is said to be held", DESKTOP, async (page) => {
    for (const selector of ['#backends [data-key="reviews"]', "#moves li", "#facts"]) {
      await page.locator(selector).first().selectText();
      const selected = () => page.evaluate(() => getSelection().toString());
      const text = await selected();
      await nextFrame(page);
      assert(text.length > 10);
      assert.equal(await selected(), text);
    }
    await pull("wait-24s");
    await page.locator("#selected").waitFor();
  });

  check("a picked backend shows what its disks answer", DESKTOP, async (page) => {
    await page.route("**/latest", async (route) => {
      const json = await (await route.fetch()).json();
      Object.assign(json.status.backends.reviews.per_second, { disk_hits: 1200 });
      await route.fulfill({ json });
    });
    await nextFrame(page);
    await row(page, "reviews").click();
    await shows(page, "#figures", /disk hits\/s\s*1,200/);
  });

  check("a move says what it does, and then why", DESKTOP, async (page) => {
    await row(page, "reviews").click();
    await shows(page, "#moves span", /^reviews [\d.]+% → [\d.]+%: 1% more of the cache cuts/);
    await shows(page, "#moves small", /^It .*ceiling; a miss costs .*\.$/);
  });

  check("a refill is shown with its reason", DESKTOP, async (page) => {
    await pull("reset-ads");
    await shows(page, "#notices", /ads is refilling on 3 of 3 servers.*the database restarted/);
    await shows(page, "#timeline", "ads is refilling");
  });

  check("a failing backend raises an alarm, and has the blame", DESKTOP, async (page) => {
    await pull("break-stock");
    await shows(page, "#verdict.ALARM", "of pages FAIL");
    await shows(page, "#notices .ALARM", "stock is failing: 100.0% of its fetches fail");
    assert.match(await row(page, "stock").textContent(), /^stock100.0%100.0%.*no, failing/);
    assert.match(await row(page, "reviews").textContent(), /^reviews0.0%0.0%/);
    assert.match(await readout(page, "p99").textContent(), /pages fail/);
    await pull("mend-stock");
    await shows(page, "#verdict:not(.ALARM)", "within the goal");
    await shows(page, "#timeline", "stock is failing");
  });

  check("a slowdown is over the goal, and has one figure for blame", DESKTOP, async (page) => {
    await page.locator("#verdict").selectText();
    await pull("slow-stock");
    await shows(page, "#verdict.ALARM", /p99 2\d\d(\.\d)? ?ms, OVER the goal of 150 ?ms/);
    assert.match(await row(page, "stock").textContent(), /^stock100.0%/);
    assert.doesNotMatch(await page.innerText("body"), /tail pages/);
    await pull("speed-stock");
    await shows(page, "#verdict:not(.ALARM)", /p99 \d\d(\.\d)? ?ms, within the goal/);
  });

  check("offline it warns in view, and afterwards fills in what it missed", PHONE, async (page) => {
    const before = await pieces(page, "pages");
    await page.context().setOffline(true);
    await page.locator("#moves").scrollIntoViewIfNeeded();
    await page.locator("#stale").waitFor();
    await assertInView(page, "#stale");
    const points = async () => (await page.getAttribute("#pages .line", "d")).split(" ").length;
    const known = await points();
    await pull("wait-24s");
    await page.context().setOffline(false);
    await page.locator("#stale").waitFor({ state: "hidden" });
    assert.equal(await points(), known + 24);
    assert.equal(await pieces(page, "pages"), before);
  });

  check("a controller's restart leaves a marked gap, and the past stays", DESKTOP, async (page) => {
    const before = await pieces(page, "p99");
    await pull("restart-controller");
    await page.locator("#p99 rect.gap").waitFor();
    assert.equal(await pieces(page, "p99"), before + 1);
    await shows(page, "#timeline", "stock is failing");
    assert.equal(
      await page.locator("#timeline li", { hasText: "controller c1 started" }).count(),
      2,
    );
  });

  check("a server that comes back under a new name is counted once", DESKTOP, async (page) => {
    await pull("kill-s3");
    await pull("start-s4");
    await shows(page, "#facts", /^(299|300|301) pages\/s.*3 of 4 servers heard/);
  });

  check(
    "restarted and silent servers are named, and no data is not zero",
    DESKTOP,
    async (page) => {
      await pull("restart-s1");
      await shows(page, "#timeline", "server s1 restarted");
      await pull("pause-s2");
      await shows(page, "#facts", "2 of 4 servers heard");
      await shows(page, "#notices", "the verdict and all rates leave out servers s2, s3");
      await page.locator("#moves").scrollIntoViewIfNeeded();
      await shows(page, "#verdict.WARNING", "but 2 of 4 servers are unheard");
      await assertInView(page, "#verdict");
      await pull("pause-all");
      await shows(page, "#verdict.ALARM", "NO SERVER IS HEARD");
      assert.match(await readout(page, "p99").textContent(), /no data$/);
      assert.doesNotMatch(await page.textContent("#facts"), /pages\/s/);
    },
  );
}

function report() {
  check("it is headed by the run's scores", DESKTOP, async (page) => {
    await shows(page, "#verdict.ALARM", "70% of windows were over the goal of 150 ms");
    await shows(page, "#facts", "5% of pages slow");
    assert.doesNotMatch(await page.innerText("body"), /within (the|its) goal/);
  });

  check(
    "the goal is labelled, and stands clear of the axis beside a spike",
    DESKTOP,
    async (page) => {
      await shows(page, "#p99 text.limit", "goal 150 ms");
      const y = Number(await page.getAttribute("#p99 line.limit", "y1"));
      assert(y > 40 && y < 130, `the goal is drawn at ${y} of 180 px`);
    },
  );

  check(
    "the time after the last controller is marked, and so is its age",
    DESKTOP,
    async (page) => {
      await page.locator("#share rect.gap").waitFor();
      await shows(page, "#backends-when", "at 0:20, when a controller was last heard");
    },
  );

  check(
    "it marks the warm-up, and blames the backend that broke the goal",
    DESKTOP,
    async (page) => {
      await shows(page, "#p99 text.warmup", "warm-up");
      await shows(page, "#backends-when", "blame while over the goal");
      assert.match(await row(page, "reviews").textContent(), /^reviews87\.5%/);
    },
  );

  check("users' text stays text", DESKTOP, async (page) => {
    await shows(page, "#title", "</script><b id=planted>");
    await shows(page, "#backends", "</script><b id=planted>");
    await shows(page, "#moves", "<i id=planted> is slow");
    assert.equal(await page.locator("#planted").count(), 0);
  });

  check("it draws each backend, with its figures and its moves joined", DESKTOP, async (page) => {
    await page.locator('#share [data-series="reviews"]').first().waitFor({ state: "attached" });
    assert.match(await row(page, "reviews").textContent(), /3\.0 GB.*no feed$/);
    await shows(page, "#moves li", "reviews 50.0% → 62.5%");
  });

  check("charts with no room do not hang the page", DESKTOP, async (page) => {
    await page.addStyleTag({ content: "svg { display: none }" });
    await page.evaluate(() => dispatchEvent(new Event("resize")));
    await shows(page, "#backends", "reviews");
  });
}

function blind() {
  check("it says how much of the breach has no blame", DESKTOP, async (page) => {
    await shows(page, "#other-blame", "No controller saw 80.0% of the time over the goal");
    await shows(page, "#other-blame", /outside the cache.* 75\.0%/);
  });

  check("the timeline has the outage, and each breach that was missed", DESKTOP, async (page) => {
    await shows(page, "#timeline li", /0:30 for 30 s.*no controller was heard/);
    await shows(page, "#timeline li", /0:40 for 10 s.*OVER the goal/);
    await shows(page, "#timeline li", /1:10 for 10 s.*OVER the goal/);
  });

  check("the chart blames no backend for a breach that was missed", DESKTOP, async (page) => {
    const { width } = await page.locator("#blame").boundingBox();
    await page.locator("#blame").hover({ position: { x: 50 + (width - 54) * 0.76, y: 80 } });
    assert.match(await readout(page, "blame").textContent(), /^1:1\d · no data$/);
  });
}

function paused() {
  check("a breach that a paused server reported late has one account", DESKTOP, async (page) => {
    await shows(page, "#timeline li", "p99 200");
    assert.doesNotMatch(await page.innerText("main"), /no controller saw|controller controller/i);
  });

  check("a tiny move is shown only for a picked backend", DESKTOP, async (page) => {
    await shows(page, "#backends", "reviews");
    assert.equal(await page.locator("#moves li").count(), 0);
    await row(page, "reviews").click();
    await shows(page, "#moves li", "reviews 50.0% → 50.1%");
  });
}

function kinds() {
  check("each kind has a row, and a minor kind raises no alarm", PHONE, async (page) => {
    await shows(page, "#verdict", /^product: p99 .* within the goal of 150/);
    await shows(page, '#kinds .ALARM[data-key="checkout"]', /300 ms.*OVER its goal/);
    await shows(page, '#kinds [data-key="crawler"]:not(.ALARM)', /100.0%.*failing/);
    await shows(page, "#notices li", /of product pages go without an optional part/);
  });

  check("another kind's breach is in the headline, and in its row", PHONE, async (page) => {
    await shows(page, "#verdict.ALARM", /but checkout is OVER its goal, mostly because of stock/);
    assert(await page.locator('#kinds [data-key="checkout"] td').last().isVisible());
  });

  check("the backend that only another kind waits for has the blame", DESKTOP, async (page) => {
    assert.match(await row(page, "stock").textContent(), /^stock(9\d|100)\.\d%/);
    assert.match(await row(page, "reviews").textContent(), /^reviews0\.0%/);
    assert.match(await readout(page, "blame").textContent(), /for checkout · stock (9\d|100)/);
    await shows(page, "#other-blame", "The blame is for checkout pages");
  });
}

function kindsReport() {
  check("each kind is judged over the whole run", DESKTOP, async (page) => {
    await shows(page, "#verdict.ALARM", /^product: 0% of windows .*; checkout: 73% over its goal/);
    await shows(page, '#kinds .ALARM[data-key="checkout"]', /420 ms.*in 73% of windows/);
  });

  check("the blame covers another kind's breach, though it has ended", DESKTOP, async (page) => {
    await shows(page, "#backends-when", "blame while over the goal");
    assert.match(await row(page, "stock").textContent(), /^stock(9\d|100)\.\d%/);
  });
}

function unusual() {
  check("each lost server has its own entry on the timeline", DESKTOP, async (page) => {
    await shows(page, "#timeline li", /for [3-5] s.*server s1, unheard/);
    await shows(page, "#timeline li", /for 1[1-3] s.*server s2, unheard/);
  });

  check("a silent feed's notice depends on the backend's bound", DESKTOP, async (page) => {
    await shows(page, "#notices li", /^reviews's feed is silent.*served unchecked/);
    await shows(page, "#notices li", /^stock's feed is silent.*go to the backend/);
    assert.doesNotMatch(await page.innerText("body"), /hits stop/);
  });

  check("a silent feed's fetches are not put down to the allocator", DESKTOP, async (page) => {
    const cells = (await row(page, "stock").locator("td").allTextContents()).map(Number);
    assert(Math.abs(cells[9] / cells[8] - 1) < 0.25, `${cells[9]} against ${cells[8]}`);
  });

  check("a silent feed is marked, and its chart reaches its age", DESKTOP, async (page) => {
    await row(page, "stock").locator("td.WARNING").waitFor();
    assert.equal(await row(page, "media").locator("td.WARNING").count(), 0);
    await shows(page, "#feed text", /^\d{3} s$/);
  });

  check(
    "the word immutable is not broken",
    { viewport: { width: 1000, height: 800 } },
    async (page) => {
      const lines = await row(page, "media").evaluate((cells) => {
        const text = document.createRange();
        text.selectNodeContents(cells.lastElementChild);
        return text.getClientRects().length;
      });
      assert.equal(lines, 1);
    },
  );

  check("a pin is shown, and an immutable backend has no feed age", DESKTOP, async (page) => {
    assert.match(await row(page, "media").textContent(), /pinned at 90\.0%.*immutable$/);
  });
}

function starting() {
  check(
    "a controller that has yet to hear a server shows no broken time",
    DESKTOP,
    async (page) => {
      await shows(page, "#standby", "listening");
      assert.doesNotMatch(await page.textContent("main"), /Invalid Date|NaN/);
    },
  );
}

function standby() {
  check("a standby links to the leader", DESKTOP, async (page) => {
    await shows(page, "#standby", "standby");
    await page.getByRole("link", { name: "leads" }).click();
    await page.waitForURL((at) => at.origin !== url);
    await page.locator("#standby").waitFor({ state: "hidden" });
    await shows(page, "#facts", "1 of 1 servers heard");
  });
}

/** Backend b has one slow key, which is made of markup. The fleet has a secret and TLS. */
function keys() {
  const access = { ignoreHTTPSErrors: true, httpCredentials: { username: "", password: secret } };
  const planted = "b:<img src=x id=planted></td>";
  for (const [name, device] of Object.entries({ desktop: DESKTOP, phone: PHONE })) {
    check(`a click on a blame shows keys, on a ${name}`, { ...device, ...access }, async (page) => {
      await row(page, "b").waitFor();
      assert(!(await page.content()).includes("planted"));

      await row(page, "b").locator("td").first().click();

      await assertInView(page, "#to-keys");
      await page.getByRole("link", { name: "Slow pages and hot keys of b" }).click();
      await assertInView(page, "#ask-again");
      await shows(page, "#slow tr", planted);
      await shows(page, "#by-fetches tr", planted);
      await shows(page, "#slow-note", "1 of 1 servers answered");
      assert.equal(await page.locator("#planted").count(), 0);
      assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));

      await page.selectOption("#pick", "a");
      await shows(page, "#by-reads tr", "a:1");
      assert(!(await page.textContent("#keys")).includes("planted"));

      for (const cell of await page.locator("#slow tr").first().locator("th, td").all()) {
        assert((await cell.boundingBox()).width > 30);
      }

      await page.route("**/hot", (route) => route.abort());
      await page.getByRole("button", { name: "Ask again" }).click();
      await shows(page, "#hot-note", "gave no answer");
      assert.equal(await page.locator("#by-reads tr").count(), 0);
      await page.unroute("**/hot");
      await shows(page, "#hot-note", "1 of 1 servers answered");

      await page.keyboard.press("Escape");
      await page.locator("#keys").waitFor({ state: "hidden" });
    });
  }
}

({ live, report, blind, paused, kinds, kindsReport, unusual, starting, standby, keys })[suite]();
