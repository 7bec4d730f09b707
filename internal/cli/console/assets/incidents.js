// Past incidents: who was down, and for how long.

import { address, byId, clock, dated, duration, el, number, show, table } from './page.js';

const row = (o) => [
  el('a', { href: address(o.cluster) }, o.cluster), clock(o.downAt), o.ongoing ? 'still down' : o.startUnknown ? 'unknown' : duration(1000 * (o.seconds ?? 0)),
  o.override ? el('span', { class: 'problem' }, `after revision ${o.override.block.guaranteedRevision}, approved by ${o.override.by}`) : o.ongoing ? '-' : 'none',
];

export function showIncidents(incidents) {
  byId('incidents').hidden = incidents.length === 0;
  show(byId('incidents'), el('h2', {}, 'Incidents'), incidents.map(({ from, to, peak, outages }) => el('details', {},
    el('summary', {}, `${dated(from)}, ${to ? `for ${duration(new Date(to) - new Date(from))}` : 'not over'}: `,
      `${number(outages.length)} ${outages.length === 1 ? 'outage' : 'outages'}, and at most ${number(peak)} down at once`),
    table(['Cluster', 'Down at', 'Downtime', 'Writes lost'], outages.map(row)))));
}
