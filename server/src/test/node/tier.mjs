// Asks for pages until its input ends, and then prints what failed: node tier.mjs PORT CLIENTS SORT...
// Each client has one connection, and looks up the backend that is named after its sort.
import { Agent, request } from "node:http";
import { connect, constants } from "node:http2";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import IoRedis from "ioredis";

const [port, clients, ...sorts] = process.argv.slice(2);
const host = "127.0.0.1";
const body = (key) => JSON.stringify({ keys: [key] });
const firstValue = (reply) => JSON.parse(reply).results[0].value;

const openers = {
  http1() {
    const agent = new Agent({ keepAlive: true, maxSockets: 1 });
    const options = { host, port, agent, method: "POST", path: "/v1/page" };
    return (key) =>
      new Promise((resolve, reject) => request(options, resolve).on("error", reject).end(body(key)))
        .then(text)
        .then(firstValue);
  },
  http2() {
    let session;
    const open = () => {
      const opened = connect(`http://${host}:${port}`);
      // The library refuses a request that is still unsent when GOAWAY comes. It sends at the
      // end of the loop's turn, so only a request of that turn is sent again: no other refusal is.
      return opened.on("goaway", () => {
        opened.unsent ??= [...fresh];
      });
    };
    const fresh = new Set();
    return function ask(key) {
      if (!session || session.closed) session = open();
      const own = session;
      const stream = own.request({ ":method": "POST", ":path": "/v1/page" });
      fresh.add(stream);
      setImmediate(() => fresh.delete(stream));
      return text(stream.end(body(key))).then(firstValue, (error) =>
        stream.rstCode === constants.NGHTTP2_REFUSED_STREAM && own.unsent?.includes(stream)
          ? ask(key)
          : Promise.reject(error),
      );
    };
  },
  ioredis() {
    const client = new IoRedis(Number(port), host).on("error", () => {});
    return (key) => client.mget(key).then(([value]) => Number(value));
  },
};

const failures = [];
const pages = [];
let going = true;

async function browse(sort) {
  const ask = await openers[sort]();
  for (await sleep(50 * Math.random()); going; await sleep(50)) {
    const page = ask(`${sort}:7`).then((value) => value === 7 || Promise.reject(value));
    pages.push(page.catch((error) => failures.push(`${sort}: ${error}`)));
  }
}

for (let i = 0; i < Number(clients); i++) browse(sorts[i % sorts.length]);
await text(process.stdin);
going = false;
await Promise.all(pages);
console.log(`failed: [${failures.slice(0, 20)}]`);
process.exit();
