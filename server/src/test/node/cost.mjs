// Prints a sidecar's processor time for a page of hits, in each protocol: node cost.mjs PORT [FORM...]
// Run it from the project's root, on Linux. It takes that port and the next.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { connect as connectHttp2 } from "node:http2";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

const port = Number(process.argv[2]);
const asked = process.argv.slice(3);
const FORMS = asked.length ? asked : ["mget", "json", "raw", "base64", "json/2", "raw/2"];
const SHAPES = [
  { keys: 1, bytes: 200, rate: 4000 },
  { keys: 10, bytes: 200, rate: 4000 },
  { keys: 50, bytes: 600, rate: 2000 },
  { keys: 500, bytes: 100, rate: 500 },
  { keys: 50, bytes: 20_000, rate: 200 },
  { keys: 4, bytes: 500_000, rate: 100 },
];
const CONNECTIONS = 16;
const REQUESTS = 64;
const [SECONDS, ROUNDS] = [1, 3];

/** Makes up JSON of about this size, with short fields and some prose. */
function madeUp(bytes) {
  const word = () =>
    Math.random()
      .toString(36)
      .slice(2, 4 + 8 * Math.random());
  const items = [];
  for (let length = 0; length < bytes - 60; length += items.at(-1).length + 1) {
    const text = Array.from({ length: 2 + 14 * Math.random() }, word).join(" ");
    items.push(JSON.stringify({ id: length, by: word(), stars: 4.5, new: true, text }));
  }
  return `[${items}]`;
}

/** Returns what sends a request on an idle connection. Each knows its reply's length. */
function overSockets(requests, isHttp) {
  const idle = [];
  const sockets = Array.from({ length: CONNECTIONS }, () => {
    let left = 0;
    const callback = (length, buffer) => {
      if (left === 0 && isHttp) {
        const head = buffer.latin1Slice(0, 200);
        if (!head.startsWith("HTTP/1.1 200")) throw new Error(head);
        left = head.indexOf("\r\n\r\n") + 4 + Number(/content-length: (\d+)/.exec(head)[1]);
      } else if (left === 0) {
        if (buffer[0] !== 42) throw new Error(buffer.latin1Slice(0, 100));
        left = socket.expected;
      }
      left -= length;
      if (left === 0) idle.push(socket);
    };
    const onread = { buffer: Buffer.alloc(1 << 20), callback };
    const socket = connect({ port, host: "127.0.0.1", noDelay: true, onread });
    idle.push(socket);
    return socket;
  });
  const send = (i) => {
    const socket = idle.pop();
    if (socket) socket.expected = requests[i].replyBytes;
    socket?.write(requests[i].bytes);
    return socket !== undefined;
  };
  return { send, close: () => sockets.map((socket) => socket.end()) };
}

function overHttp2(bodies) {
  const session = connectHttp2(`http://127.0.0.1:${port}`, {
    maxSessionMemory: 1000,
    settings: { initialWindowSize: 1 << 24 },
  });
  session.on("connect", () => session.setLocalWindowSize(1 << 28));
  let open = 0;
  const send = (i) => {
    if (open === CONNECTIONS) return false;
    open++;
    const stream = session.request({ ":method": "POST", ":path": "/v1/page" });
    return stream
      .on("close", () => open--)
      .resume()
      .end(bodies[i]);
  };
  return { send, close: () => session.close() };
}

function open(form, pages) {
  const bulk = (text) => `$${text.length}\r\n${text}\r\n`;
  if (form === "mget") {
    const requests = pages.map((keys) => ({
      bytes: Buffer.from(`*${keys.length + 1}\r\n${["MGET", ...keys].map(bulk).join("")}`),
      replyBytes: keys.reduce(
        (sum, key) => sum + bulk(values.get(key)).length,
        `*${keys.length}\r\n`.length,
      ),
    }));
    return overSockets(requests, false);
  }
  const bodies = pages.map((keys) => JSON.stringify({ keys, values: form.split("/")[0] }));
  const head = "POST /v1/page HTTP/1.1\r\nhost: cache\r\ncontent-type: application/json\r\n";
  const post = (body) => ({
    bytes: Buffer.from(`${head}content-length: ${body.length}\r\n\r\n${body}`),
  });
  return form.endsWith("/2") ? overHttp2(bodies) : overSockets(bodies.map(post), true);
}

/** Returns each thread's processor time, but not the compiler's, whose work ends. */
function microsByThread() {
  const read = (task, file) => readFileSync(`/proc/${server.pid}/task/${task}/${file}`, "utf8");
  const tasks = readdirSync(`/proc/${server.pid}/task`);
  const counted = tasks.filter((task) => !read(task, "comm").includes("Compiler"));
  return new Map(counted.map((task) => [task, Number.parseInt(read(task, "schedstat"), 10) / 1e3]));
}

async function microsAPage(form, pages, rate) {
  const client = open(form, pages);
  await sleep(50);
  const [before, began] = [microsByThread(), performance.now()];
  let sent = 0;
  for (let ms = 0; ms < 1000 * SECONDS; await sleep(1), ms = performance.now() - began) {
    while (sent < (ms * rate) / 1000 && client.send(sent % REQUESTS)) sent++;
  }
  await sleep(100);
  client.close();
  const used = [...microsByThread()].map(([task, micros]) => micros - (before.get(task) ?? 0));
  return used.reduce((sum, micros) => sum + micros) / sent;
}

const values = new Map();
const backend = createServer((request, reply) =>
  reply.end(values.get(`a:${request.url.slice(1)}`)),
);
backend.listen(port + 1, "127.0.0.1");
const folder = mkdtempSync(`${tmpdir()}/tailblame-`);
const source = { url: `http://127.0.0.1:${port + 1}/{key}` };
const backends = [{ name: "a", type: "http", source, feed: "immutable" }];
writeFileSync(`${folder}/fleet.yaml`, JSON.stringify({ cache: "1GB", backends }));
const flags = ["server", `${folder}/fleet.yaml`, `--listen=${port}`, "--shared-memory=off"];
const server = spawn("./tailblame", flags, { stdio: ["ignore", "pipe", "inherit"] });
process.on("exit", () => {
  server.kill();
  rmSync(folder, { recursive: true });
});
await once(server.stdout, "data");

for (const { keys, bytes, rate } of SHAPES) {
  const count = Math.min(5000, 50e6 / bytes);
  for (let i = 0; i < count; i++)
    values.set(`a:${bytes}-${i}`, values.get(`a:${bytes}-${i}`) ?? madeUp(bytes));
  const key = () => `a:${bytes}-${Math.floor(count ** Math.random()) - 1}`;
  const pages = Array.from({ length: REQUESTS }, () => Array.from({ length: keys }, key));
  for (const each of new Set(pages.flat())) {
    const socket = connect(port, "127.0.0.1").end(`GET ${each}\r\n`).resume();
    await once(socket, "close");
  }
  const runs = FORMS.map(() => []);
  for (let round = -1; round < ROUNDS; round++) {
    for (const [i, form] of FORMS.entries()) {
      const micros = await microsAPage(form, pages, rate);
      if (round >= 0) runs[i].push(micros);
    }
  }
  const sorted = runs.map((each) => each.sort((a, b) => a - b));
  const cells = sorted.map(
    ([least, median, most], i) =>
      `${FORMS[i]} ${median.toFixed(0)} us (${least.toFixed(0)}-${most.toFixed(0)}) ${(median / sorted[0][1]).toFixed(2)}x`,
  );
  console.log(`${keys} x ${bytes} B: ${cells.join(", ")}`);
}
process.exit();
