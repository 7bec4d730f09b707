// One cluster: its evidence, the verdict and its history.

import { copyTable } from './fleet.js';
import { byId, dated, el, show, swatch, table } from './page.js';

// An entry is written index@generation.term, as on the command line.
const entry = (p) => (p?.index ? `${p.index}@${Math.floor(p.term / 2 ** 32)}.${p.term % 2 ** 32}` : '-');

export const showNoCluster = (why) => show(byId('cluster'), el('p', { class: 'quiet' }, why));

const verdict = (line, text) => el('span', line.problem ? { class: 'problem' } : {}, text);

// The words, the options and the verdicts are those of `requorum explain` and `requorum plan`.
export function showCluster({ summary, words, options, next, volumes, volumeVerdicts, mirrors, mirrorVerdicts, certificates, paths, copyRows }) {
  show(byId('cluster'),
    el('div', { class: 'title' }, el('h2', {}, summary.name),
      el('span', {}, swatch(summary.state), `${summary.state}, generation ${summary.generation}, ${summary.voters} of ${summary.members} voters`)),
    el('p', { id: 'conclusion', class: 'lines' }, words.trim()),
    options && el('div', { id: 'options' }, table(['Option', 'From', 'Keeps', 'Loses'],
      options.map((o) => [o.override ? `${o.name} (an override)` : o.name, o.from, o.keeps, o.loses]))),
    next && el('p', {}, 'Next: ', el('code', { id: 'next' }, next)),
    copyRows && copyTable(copyRows),
    el('h3', {}, 'Evidence'),
    table(['Volume', 'Role', 'Machine', 'Sealed', 'Last entry', 'Commit', 'Verdict'], (volumes ?? []).map((v, i) => [
      v.volume, v.leads ? 'leader' : v.role, v.machine ?? '-', v.sealed ? 'yes' : 'no', entry(v.last), v.commit || '-',
      verdict(v, volumeVerdicts[i]),
    ])),
    mirrors?.length > 0 && table(['Mirror of', 'State', 'Machine', 'Sealed', 'Last entry', 'Commit', 'Verdict'], mirrors.map((m, i) => [
      m.of.volume, m.state, m.keeper, m.sealed ? 'yes' : 'no', entry(m.last), m.commit || '-',
      verdict(m, mirrorVerdicts[i]),
    ])),
    el('h3', {}, 'History'),
    el('div', { id: 'history' }, table(['Generation', 'Decided', 'Path', 'Source', 'Why'], (certificates ?? []).toReversed().map((c) => [
      c.generation, dated(c.at), paths[c.generation], c.origin.backup ? 'a backup' : c.origin.source,
      [c.why, c.override && el('div', { class: 'problem' }, `Override by ${c.override.by}: ${c.override.reason}`)],
    ]))));
}
