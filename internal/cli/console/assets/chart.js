// Progress over time: the clusters that are not at full size, stacked by state.

import { byId, clock, number, svg } from './page.js';

const layers = ['Blocked', 'Disputed', 'Full', 'Recovering', 'Unknown', 'Creating', 'Degraded'];
const plot = { left: 44, right: 596, top: 8, bottom: 148 };
const margin = 5000, calmWindow = 5 * 60 * 1000;

export function showChart({ at, incident, timeline = [] }) {
  const end = Date.parse(at);
  const oldest = timeline.length ? Date.parse(timeline[0].at) : end;
  const start = Math.min(end - margin, Math.max(oldest, incident ? Date.parse(incident.since) - margin : end - calmWindow));
  // A sample holds until the next one, so each is a step.
  const steps = timeline
    .map((sample, i) => ({
      from: Math.max(start, Date.parse(sample.at)),
      to: i + 1 < timeline.length ? Date.parse(timeline[i + 1].at) : end,
      heights: layers.map((_, top) => layers.slice(0, top + 1).reduce((sum, state) => sum + sample[state.toLowerCase()], 0)),
    }))
    .filter((step) => step.to >= start);
  const highest = Math.max(2, ...steps.map((step) => step.heights.at(-1)));
  const unit = 2 * 10 ** Math.max(0, Math.floor(Math.log10(highest)) - 1);
  const ceiling = Math.ceil(highest / unit) * unit;
  const x = (time) => (plot.left + (plot.right - plot.left) * (time - start) / (end - start)).toFixed(1);
  const y = (count) => plot.bottom - (plot.bottom - plot.top) * count / ceiling;

  const areas = steps.length === 0 ? [] : layers.map((state, layer) => svg('path', {
    class: state,
    d: `M${x(steps[0].from)} ${plot.bottom}${steps.map((s) => `V${y(s.heights[layer]).toFixed(1)}H${x(s.to)}`).join('')}V${plot.bottom}Z`,
  }));
  byId('chart').replaceChildren(
    ...[0, ceiling / 2, ceiling].flatMap((count) => [
      svg('line', { x1: plot.left, x2: plot.right, y1: y(count), y2: y(count) }),
      svg('text', { x: plot.left - 6, y: y(count) + 4, 'text-anchor': 'end' }, number(count)),
    ]),
    ...areas.reverse(),
    ...[[start, 'start'], [(start + end) / 2, 'middle'], [end, 'end']].map(([time, anchor]) =>
      svg('text', { x: x(time), y: plot.bottom + 16, 'text-anchor': anchor }, clock(time))));
}
