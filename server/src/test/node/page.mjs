// Reads one page with node-redis: node page.mjs URL PROTOCOL KEY...
import { createClient } from "redis";

const [url, protocol, ...keys] = process.argv.slice(2);
const socket = { reconnectStrategy: false, connectTimeout: 60_000 };
const client = await createClient({ url, RESP: Number(protocol), socket }).connect();
for (const item of await client.mGet(keys)) {
  console.log(item instanceof Error ? `error: ${item.message}` : item);
}
await client.close();
