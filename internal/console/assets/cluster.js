// One cluster: its evidence, the verdict and its history.

import { byId, clock, el, number, show, swatch, table } from './page.js';

// An entry is written index@generation.term, as on the command line.
const entry = (p) => (p?.index ? `${p.index}@${Math.floor(p.term / 2 ** 32)}.${p.term % 2 ** 32}` : '-');

export const showNoCluster = (why) => show(byId('cluster'), el('p', { class: 'quiet' }, why));

export function showCluster({ summary, record, conclusion, steps, place, volumes, block, certificates }) {
  const paused = record.pause && Date.parse(record.pause.until) > Date.now();
  show(byId('cluster'),
    el('div', { class: 'title' }, el('h2', {}, summary.name),
      el('span', {}, swatch(summary.state), `${summary.state}, generation ${summary.generation}, ${summary.voters} of ${summary.members} voters`)),
    el('p', { id: 'conclusion' }, conclusion),
    steps?.length > 0 && el('p', {}, `Next steps: ${steps.join('; ')}`),
    place > 0 && el('p', {}, `It is number ${number(place)} in its queue.`),
    paused && el('p', {}, `Paused by ${record.pause.by} until ${clock(record.pause.until)}: ${record.pause.reason}`),
    record.override && el('p', {}, `${record.override.by} gave an override, which is being carried out: ${record.override.reason}`),
    record.dispute && el('p', { id: 'dispute' }, 'To see how the copies differ: ', el('code', {}, `requorum diff ${summary.name}`),
      '. Then name a wrong one: ', el('code', {}, "requorum replace VOLUME --wrong-data --reason 'WHY'")),
    block && el('p', {},
      block.source || block.backup ? `An override would keep every write up to revision ${number(block.guaranteedRevision)}. ` : 'An override has nothing to rebuild from. ',
      'Next: ', el('code', {}, `requorum plan ${summary.name}`)),
    el('h3', {}, 'Evidence'),
    table(['Volume', 'Role', 'Machine', 'Sealed', 'Last entry', 'Commit', 'Verdict'], (volumes ?? []).map((v) => [
      v.volume, v.leads ? 'leader' : v.role, v.machine ?? '-', v.sealed ? 'yes' : 'no', entry(v.last), v.commit || '-',
      v.problem ? el('span', { class: 'problem' }, `${v.problem.reason}: ${v.problem.detail}`) : 'sound',
    ])),
    el('h3', {}, 'History'),
    table(['Generation', 'Decided', 'Source', 'Why'], (certificates ?? []).toReversed().map((c) => [
      c.generation, `${new Date(c.at).toISOString().slice(0, 10)} ${clock(c.at)}`, c.origin.backup ? 'a backup' : c.origin.source,
      [c.why, c.override && el('div', { class: 'problem' }, `Override by ${c.override.by}: ${c.override.reason}`)],
    ])));
}
