// The nodes and their load.

import {poll} from './api.js';
import {bytes, count} from './format.js';
import {PagedTable, badge, fill, h, meter, styled, tile} from './parts.js';

const isUp = (node) => node.state === 'up';
const condition = (node) => (isUp(node) && node.draining ? 'draining' : node.state);
const ifUp = (show) => (node) => isUp(node) && show(node);

const COLUMNS = [
  ['Node', (node) => h('span.mono', node.id)],
  ['State', (node) => badge(condition(node))],
  ['Host', (node) => node.host, 'name'],
  ['Busy slots', ifUp((node) => `${node.busy_slots} of ${node.slots}`), 'number'],
  ['', ifUp((node) => meter(node.slots, [['running', node.busy_slots]])), 'wide'],
  ['Leads', ifUp((node) => count(node.runs_led)), 'number'],
  ['Queued', ifUp((node) => count(node.runs_queued)), 'number'],
  ['Attempts', ifUp((node) => count(node.attempts)), 'number'],
  ['Memory', ifUp((node) => `${bytes(node.resident_bytes)} of ${bytes(node.memory_budget_bytes)}`), 'number'],
  ['Free disk', ifUp((node) => bytes(node.free_disk_bytes)), 'number'],
];

function totals(nodes) {
  if (nodes.some((node) => node.state === 'unknown')) return [tile('nodes up', 'unknown', 'unknown')];
  const up = nodes.filter(isUp);
  const sum = (field) => count(up.reduce((total, node) => total + node[field], 0));
  const missing = nodes.length - up.length;
  const draining = nodes.filter((node) => node.draining).length;
  return [
    tile('nodes up', count(up.length), 'up'),
    tile('down or unresponsive', count(missing), missing && 'down'),
    draining > 0 && tile('draining', count(draining), 'draining'),
    tile('busy slots', `${sum('busy_slots')} of ${sum('slots')}`),
    tile('runs being led', sum('runs_led')),
    tile('runs queued', sum('runs_queued')),
  ];
}

function square(node, named) {
  const title = `${node.id}: ${condition(node)}${isUp(node) ? `, ${node.busy_slots} of ${node.slots} slots busy` : ''}`;
  const busy = isUp(node) ? Math.min(node.busy_slots / node.slots, 1) : 0;
  return styled(h(`div.${condition(node)}`, {title}, named && node.id), {'--busy': `${100 * busy}%`});
}

export function showNodes(main, signal) {
  const tiles = h('div.tiles');
  const map = h('div.map');
  const list = new PagedTable(COLUMNS, 25);
  const key = h('span.faint', 'The bluer, the busier. Red is down, brown does not answer, and dashed is draining.');
  const load = h('section.card', h('div.row', h('h2.rest', 'Load'), key), map);
  const title = h('h1', 'Nodes');
  fill(main, title, h('p.faint', 'Asking every node.'));

  const show = (nodes) => {
    if (nodes.length === 0) {
      return fill(main, title, h('p.faint', 'These runs are kept on this host. For a cluster, give --cluster DIR.'));
    }
    if (!main.contains(load)) fill(main, title, tiles, load, h('section.card', list.element));
    fill(tiles, totals(nodes));
    const few = nodes.length <= 200;
    styled(fill(map, nodes.map((node) => square(node, few))), {'--size': few ? '38px' : '15px'});
    list.show(nodes.toSorted((a, b) => (condition(a) === 'up') - (condition(b) === 'up')));
  };
  poll('nodes', signal, show, (nodes) => show(nodes.map(({id, host}) => ({id, host, state: 'unknown'}))));
}
