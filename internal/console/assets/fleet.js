// The fleet as a whole: the incident, the counts, the map and the blocked clusters.

import { address, byId, clock, duration, el, firstFew, fromNanoseconds, number, show, swatch, table } from './page.js';

const link = (name) => el('a', { href: address(name) }, name);

export function showFleet(status) {
  showBanner(status);
  showCounts(status.counts);
  showBlocked(status);
}

function showBanner({ at, counts, incident, oldest, pause, disputed, machines, silentMachines, operator, operators }) {
  let headline = `No incident. ${number(counts.healthy)} of ${number(counts.clusters)} clusters are at full size.`;
  if (incident) headline = `Incident for ${duration(new Date(at) - new Date(incident.since))}: ${incident.cause}`;
  byId('headline').textContent = headline;
  byId('banner').classList.toggle('incident', Boolean(incident));
  document.title = counts.writable < counts.clusters ? `(${counts.clusters - counts.writable}) Requorum` : 'Requorum';
  const facts = [
    ['Paused', pause && `by ${pause.by} until ${clock(pause.until)}: ${pause.reason}`],
    ['Copies differ, so no client is answered', disputed && el('span', { class: 'problem' }, firstFew(disputed, 5, link))],
    ['Limited by', incident?.limit],
    ['Writable in', incident?.writableIn && `about ${fromNanoseconds(incident.writableIn)}`],
    ['Full size in', incident?.fullSizeIn && `about ${fromNanoseconds(incident.fullSizeIn)}`],
    ['Most down at once', incident?.peak && number(incident.peak)],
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
    state('Blocked', 'blocked'), n.disputed > 0 && state('Disputed', 'disputed'), n.creating > 0 && state('Creating', 'creating'), state('Unknown', 'unknown'));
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

// showMap keeps one cell for each cluster, always in the same place, and touches only those that changed.
export function showMap(clusters, chosen, filter) {
  const map = byId('map');
  if (clusters.length !== cells.size || clusters.some((c) => !cells.has(c.name))) {
    cells.clear();
    const ordered = document.createDocumentFragment();
    for (const name of clusters.map((c) => c.name).sort(byName)) {
      cells.set(name, ordered.appendChild(el('a', { href: address(name) })));
    }
    map.replaceChildren(ordered);
    map.style.setProperty('--cell', `${Math.max(3, Math.min(40, Math.floor(Math.sqrt(300000 / clusters.length))))}px`);
  }
  for (const c of clusters) {
    const cell = cells.get(c.name);
    const title = `${c.name}: ${c.state}, ${c.voters} of ${c.members} voters`;
    const matches = `${c.name} ${c.state}`.toLowerCase().includes(filter.trim().toLowerCase());
    const classes = c.state + (c.name === chosen ? ' chosen' : '') + (matches ? '' : ' dimmed');
    if (cell.title !== title) cell.title = title;
    if (cell.className !== classes) cell.className = classes;
  }
}
