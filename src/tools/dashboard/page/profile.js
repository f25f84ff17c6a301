// Where a finished run's time went: what `tine profile` prints.

import {count, counted, duration} from './format.js';
import {command, h, styled, table} from './parts.js';

const USES = [
  {key: 'program', label: "The program's own work", colour: '--accent'},
  {key: 'paging', label: 'Paging', colour: '--retry'},
  {key: 'merging', label: 'Merging', colour: '--backup'},
  {key: 'overhead', label: 'Starting tasks, calls', colour: '--running'},
  {key: 'stalled', label: 'Stalled on the host', colour: '--lost'},
  {key: 'waiting_for_data', label: 'Waiting for data', colour: '--failed'},
  {key: 'waiting_for_join', label: 'Waiting for a join', colour: '--finished'},
  {key: 'idle', label: 'Idle', colour: '--parent'},
];

const percent = (part, whole) => (whole > 0 ? (100 * part) / whole : 0);
const swatch = (tag, use, properties) => styled(h(tag), {'--tone': `var(${use.colour})`, ...properties});

function split(title, times, whole) {
  const uses = USES.filter((use) => times[use.key] > 0);
  const share = (use) => percent(times[use.key], whole);
  const columns = [
    [title, (use) => [swatch('i', use), use.label], 'wide'],
    [duration(whole), (use) => duration(times[use.key]), 'number'],
    ['', (use) => `${share(use).toFixed(0)}%`, 'number'],
  ];
  return h('div', h('div.meter', uses.map((use) => swatch('span', use, {width: `${share(use)}%`}))), table(columns, uses));
}

function pathInWords(path, taskLink) {
  const parts = path.longest.flatMap((part) => [`, ${duration(part.seconds)} in `, taskLink(part.task)]);
  const others = path.tasks - 1 - path.longest.length;
  const rest = others > 0 && `, the rest in ${count(others)} more`;
  return h('p.faint', `The critical path has ${duration(path.root_seconds)} in the root`, parts, rest, '.');
}

export function profileCard({run, profile}, taskLink) {
  if (!profile) return null;
  const path = profile.critical_path;
  return h(
    'section.card',
    {id: 'profile'},
    h('div.row', h('h2.rest', 'Where the time went'), command(`tine profile ${run}`)),
    h('p', h('b', profile.advice)),
    h(
      'div.splits',
      split(`Core time, on ${counted(profile.slots, 'slot')}`, profile.split, profile.core_seconds),
      path && split('Critical path', path.split, path.seconds),
    ),
    path && pathInWords(path, taskLink),
    profile.caveat && h('p.faint', profile.caveat),
  );
}
