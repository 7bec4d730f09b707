// The fleet as a whole: the incident, the counts, the map and the blocked clusters.

import { address, byId, clock, el, firstFew, fromNanoseconds, number, show, swatch, table } from './page.js';

const link = (name) => el('a', { href: address(name) }, name);

export function showFleet(status) {
  showBanner(status);
  showCounts(status.counts);
  showCopies(status);
  showBlocked(status);
}

// The banner is the top of `requorum status`, word for word.
function showBanner({ at, banner, timeLeft, leftToCopy, paused, counts, incident, away, oldest, disputed, noSpace, mirrors, machines, silentMachines, operator, operators }) {
  const [headline, ...notices] = banner.trim().split('\n');
  show(byId('headline'), headline);
  show(byId('notices'), notices.join('\n'));
  byId('banner').classList.toggle('incident', Boolean(incident || away || disputed || noSpace || !operators?.length));
  document.title = counts.writable < counts.clusters ? `(${counts.clusters - counts.writable}) Requorum` : 'Requorum';
  const facts = [
    ['Disputed', disputed && firstFew(disputed, 5, link)],
    ['Paused, so not recovered or repaired', paused && firstFew(Object.keys(paused), 5, link)],
    ['Over quota', noSpace && firstFew(noSpace, 5, link)],
    ['Exposed', mirrors.exposed && firstFew(mirrors.exposed, 5, link)],
    ['Mirrors in force', mirrors.inForce && number(mirrors.inForce)],
    ['Limited by', incident?.limit],
    ['Left to copy', leftToCopy],
    ['Time left', timeLeft],
    ['Machines that answer', `${number(machines - silentMachines)} of ${number(machines)}`],
    ['Operators working', operators?.join(', ') || el('span', { class: 'problem' }, 'none')],
    ['Oldest observation', oldest && `${fromNanoseconds(oldest.age)} ago`],
  ];
  show(byId('facts'), facts.filter(([, value]) => value).map(([name, value]) => el('div', {}, el('dt', {}, name), el('dd', {}, value))));
  byId('freshness').textContent = `Read-only. ${operator}'s view at ${clock(at)}`;
}

function showCounts(n) {
  const tile = (id, count, ...label) => el('div', { class: 'card' }, el('b', { id: `count-${id}` }, number(count)), label);
  const state = (name, label) => tile(name, n[name.toLowerCase()], swatch(name), label);
  show(byId('counts'),
    tile('writable', n.writable, `writable, of ${number(n.clusters)}`),
    state('Healthy', 'at full size'), state('Degraded', 'short of voters'), state('Recovering', 'recovering'),
    state('Blocked', 'blocked'), n.disputed > 0 && state('Disputed', 'disputed'), n.full > 0 && state('Full', 'over quota'),
    n.creating > 0 && state('Creating', 'creating'), n.deleting > 0 && state('Deleting', 'deleting'), state('Unknown', 'unknown'));
}

// The progress comes first, since a narrow card hides the last columns.
export const copyTable = (rows) => table(['Copy to', 'Time left', 'Copied', 'Rate', 'On', 'From'],
  rows.map(([to, on, from, copied, rate, left]) => [to, left, copied, rate, on, from]));

function showCopies({ copies = [], copyRows = [] }) {
  byId('copies').hidden = copies.length === 0;
  show(byId('copies'), el('h2', {}, 'Copies'),
    copyTable(copyRows.map(([volume, ...rest], i) => [el('a', { href: address(copies[i].cluster) }, volume), ...rest])),
    copies.length > copyRows.length && el('p', { class: 'quiet' }, `${number(copies.length - copyRows.length)} more have less time left.`));
}

function showBlocked({ blocked = [], unblockers = [] }) {
  byId('blocked').hidden = blocked.length === 0;
  show(byId('blocked'), el('h2', {}, 'Blocked'),
    table(['By volumes that are', 'Count', 'Clusters'], blocked.map((g) => [g.cause, number(g.clusters.length), firstFew(g.clusters, 5, link)])),
    unblockers.length > 0 && table(['Bringing back the volumes of', 'Frees', 'Volumes'],
      unblockers.map((u) => [u.place, number(u.unblocks), firstFew(u.volumes, 4)])));
}

const byName = new Intl.Collator('en', { numeric: true }).compare;
const cells = new Map();
const plain = (text) => text.trim().toLowerCase();
const matches = (c, filter) => plain(`${c.name} ${c.state}${c.exposed ? ' exposed' : ''}`).includes(plain(filter));

// search lists the clusters that match. A cluster's whole name puts it first.
export const search = (clusters, filter) => clusters.filter((c) => plain(filter) && matches(c, filter))
  .sort((a, b) => (b.name === plain(filter)) - (a.name === plain(filter)) || byName(a.name, b.name));

export function showMatches(clusters, filter) {
  const found = search(clusters, filter);
  byId('matches').hidden = !plain(filter);
  show(byId('matches'), found.length === 0 ? 'No cluster matches.' : firstFew(found, 12, (c) => [swatch(c.state), link(c.name)]));
}

// showMap keeps one cell for each cluster, always in the same place, and touches only those that changed.
export function showMap({ clusters = [], pause, paused = {} }, chosen, filter) {
  const map = byId('map');
  if (clusters.length !== cells.size || clusters.some((c) => !cells.has(c.name))) {
    cells.clear();
    const ordered = document.createDocumentFragment();
    for (const name of clusters.map((c) => c.name).sort(byName)) {
      cells.set(name, ordered.appendChild(el('a', { href: address(name), tabindex: -1 })));
    }
    map.replaceChildren(ordered);
    map.style.setProperty('--cell', `${Math.max(3, Math.min(40, Math.floor(Math.sqrt(300000 / clusters.length))))}px`);
  }
  for (const c of clusters) {
    const cell = cells.get(c.name);
    const title = `${c.name}: ${c.state}${pause || Object.hasOwn(paused, c.name) ? ' (paused)' : ''}, ${c.voters} of ${c.members} voters${c.exposed ? `, exposed to ${c.exposed.join(', ')}` : ''}`;
    const classes = c.state + (c.name === chosen ? ' chosen' : '') + (matches(c, filter) ? '' : ' dimmed');
    if (cell.title !== title) cell.title = title;
    if (cell.className !== classes) cell.className = classes;
  }
}
