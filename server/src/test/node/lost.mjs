// Keeps a default node-redis client past its age, loses its connection, and prints its next value:
// node lost.mjs PORT
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "redis";

const client = createClient({ url: `redis://127.0.0.1:${process.argv[2]}` });
await client.on("error", () => {}).connect();
await sleep(1000);
const lost = once(client, "error");
await client.sendCommand(["QUIT"]); // The library does not expect the close that follows.
await lost;
console.log(await client.get("reviews:7").catch((error) => error.message));
process.exit();
