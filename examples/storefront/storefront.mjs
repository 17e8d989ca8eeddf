// A shop's product page, from a sidecar over HTTP. Usage: node storefront.mjs PORT CACHE_PORT
import { createServer } from "node:http";

const [port, cachePort] = process.argv.slice(2);

/** Returns each key's value: null if it has none, and undefined if it was left out. */
async function lookUp(kind, keys) {
  const body = JSON.stringify({ kind, keys });
  const reply = await fetch(`http://127.0.0.1:${cachePort}/v1/page`, { method: "POST", body });
  const { results, message } = await reply.json();
  if (!reply.ok) throw new Error(message);
  return results.map((result) => {
    if (result.outcome === "found" || result.outcome === "left_out") return result.value;
    if (result.outcome === "not_found") return null;
    throw new Error(result.message ?? result.outcome);
  });
}

async function productPage(id) {
  const keys = [`catalog:${id}`, `prices:${id}`, `recommendations:${id}`];
  const [product, price, related] = await lookUp("product", keys);
  if (product === null || price === null) return [404, "No such product"];
  const suggestion = related ? ` See also ${related.join(" and ")}.` : "";
  return [200, `${product.name} costs ${price.cents} cents.${suggestion}`];
}

createServer(async (request, response) => {
  const [status, text] = await productPage(request.url.slice(1)).catch((error) => {
    console.error(error.message);
    return [503, "Try again soon"];
  });
  response.writeHead(status, { "content-type": "text/plain" }).end(`${text}\n`);
}).listen(port, "127.0.0.1");
