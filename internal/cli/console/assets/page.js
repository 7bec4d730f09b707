// Builders for the page. Every string becomes a text node, so that nothing from the fleet is markup.

export const byId = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...present(children));
  return node;
}

export const present = (children) => children.flat(Infinity).filter((child) => child != null && child !== false);
export const el = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

// show replaces a node's children only if they changed, so that a selection or a focus survives.
// What was unfolded stays so.
export function show(node, ...children) {
  const next = fill(node.cloneNode(false), {}, children);
  const folds = node.querySelectorAll('details');
  next.querySelectorAll('details').forEach((fold, i) => { fold.open = folds[i]?.open ?? false; });
  if (!next.isEqualNode(node)) node.replaceChildren(...next.childNodes);
}

export const table = (header, rows) =>
  el('table', {}, el('tr', {}, header.map((text) => el('th', {}, text))),
    rows.map((row) => el('tr', {}, row.map((cell, i) => el('td', { 'data-label': header[i] }, el('div', {}, cell))))));

export const swatch = (state) => el('span', { class: `swatch ${state}` });
export const address = (cluster) => '#cluster=' + encodeURIComponent(cluster);
export const number = (n) => n.toLocaleString('en');
export const clock = (time) => new Date(time).toISOString().slice(11, 19) + 'Z';
export const dated = (time) => `${new Date(time).toISOString().slice(0, 10)} ${clock(time)}`;
export const fromNanoseconds = (ns) => duration(ns / 1e6);

export function duration(ms) {
  const s = Math.round(ms / 1000);
  if (ms < 10000) return `${(Math.max(0, ms) / 1000).toFixed(1)} s`;
  if (s < 120) return `${s} s`;
  return s < 7200 ? `${Math.floor(s / 60)} min ${s % 60} s` : `${Math.floor(s / 3600)} h ${Math.floor(s / 60) % 60} min`;
}

// firstFew folds away all but the first n items.
export function firstFew(items, n, render = (item) => item) {
  const list = (part) => part.map((item, i) => [i > 0 && ', ', render(item)]);
  return [list(items.slice(0, n)), items.length > n && el('details', {}, el('summary', {}, `and ${number(items.length - n)} more`), list(items.slice(n)))];
}
