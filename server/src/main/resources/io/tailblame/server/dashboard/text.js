// The dashboard's scripts run as one module, in the order that Dashboard.java gives.

export const NO_DATA = "–";
export const byId = (id) => document.getElementById(id);
export const percent = (part) => `${(100 * part).toFixed(1)}%`;
export const count = (value) => Math.round(value).toLocaleString("en");
export const millis = (ms) =>
  ms >= 1000 ? `${+(ms / 1000).toFixed(1)} s` : `${+ms.toFixed(ms < 10 ? 1 : 0)} ms`;

export function size(bytes) {
  const step = Math.min(3, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** step).toFixed(step ? 1 : 0)} ${["B", "KB", "MB", "GB"][step]}`;
}

export function formatTime(data, seconds) {
  if (data.live) return new Date(seconds * 1000).toLocaleTimeString("en-GB");
  return `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;
}

export function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(node);
}

/** Writes text as text. What is selected is left as it is, so that it can be copied. */
export function setText(node, text) {
  const held = node.textContent !== text && node.textContent !== "" && isSelected(node);
  node.classList.toggle("held", held);
  if (!held && node.textContent !== text) node.textContent = text;
}

/**
 * Makes `parent` hold a copy of `template` for each item of a map, in order, and passes each pair
 * to `fill`. A copy lasts as long as its key, so it keeps its focus and selection.
 */
export function setChildren(parent, template, items, fill) {
  const children = new Map([...parent.children].map((child) => [child.dataset.key, child]));
  for (const [key, child] of children) {
    child.classList.toggle("held", !items.has(key));
    if (!items.has(key) && !isSelected(child)) child.remove();
  }
  let previous = null;
  for (const [key, item] of items) {
    let child = children.get(key);
    if (!child) {
      child = byId(template).content.firstElementChild.cloneNode(true);
      child.dataset.key = key;
      if (previous) previous.after(child);
      else parent.prepend(child);
    }
    fill(child, item, key);
    previous = child;
  }
}
