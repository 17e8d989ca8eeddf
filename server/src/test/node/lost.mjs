// Keeps a default client past its age, loses its connection, and prints its next value:
// node lost.mjs PORT node-redis|ioredis
import { setTimeout as sleep } from "node:timers/promises";
import IoRedis from "ioredis";
import { createClient } from "redis";

const url = `redis://127.0.0.1:${process.argv[2]}`;
const isIoRedis = process.argv[3] === "ioredis";
const client = (isIoRedis ? new IoRedis(url) : createClient({ url })).on("error", () => {});
if (!isIoRedis) await client.connect();
await sleep(1000);
const lost = new Promise((resolve) => client.once("reconnecting", resolve));
// Neither library expects the close that follows.
if (isIoRedis) client.stream.end();
else await client.sendCommand(["QUIT"]);
await lost;
console.log(await client.get("reviews:7").catch((error) => error.message));
process.exit();
