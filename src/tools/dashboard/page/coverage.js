// What a run or its night has covered, by kind and by module, and the change since the baseline.

import {poll} from './api.js';
import {count, counted, percent} from './format.js';
import {PagedTable, command, fill, h, meter, runLink, table, tile, titled} from './parts.js';

const MOST_NAMED = 10;

const share = (tally) => (tally?.points ? percent(tally.covered / tally.points) : '-');

function change(tally) {
  if (tally.change === null) return tally.points === 0 ? 'gone' : 'new';
  return tally.change === 0 ? '0' : `${tally.change > 0 ? '+' : ''}${tally.change.toFixed(2)}`;
}

function columns(heading, isCompared) {
  const numbers = (...pairs) => pairs.map(([title, show]) => [title, show, 'number']);
  const changes = numbers(['Change', change], ['Gained', (tally) => count(tally.gained)], ['Lost', (tally) => count(tally.lost)]);
  return [
    [heading, (tally) => h('span.mono', titled(tally.name || '(none)')), 'name'],
    ['', (tally) => meter(tally.points, [['done', tally.covered]]), 'wide'],
    ...numbers(['Covered', (tally) => `${count(tally.covered)} of ${count(tally.points)}`], ['Percent', share]),
    ...(isCompared ? changes : []),
  ];
}

// Those that have fallen most come first, and then the least covered.
function modulesCard({modules, kinds}, isCompared) {
  const ofKind = ({name}) => [name, (module) => share(module.kinds.find((kind) => kind.name === name)), 'number'];
  const list = new PagedTable([...columns('Module', isCompared), ...kinds.map(ofKind)], 25);
  const fall = (module) => Math.min(module.change ?? 0, 0);
  const sorted = modules.toSorted((a, b) => fall(a) - fall(b) || a.percent - b.percent);
  const search = h('input', {type: 'search', placeholder: 'Module'});
  search.oninput = () => list.show(sorted.filter(({name}) => name.toLowerCase().includes(search.value.toLowerCase())), 0);
  return h('section.card', {id: 'modules'}, h('div.row', h('h2.rest', 'By module'), search), list.show(sorted));
}

function nameRuns(runs) {
  const named = runs.slice(0, MOST_NAMED).flatMap((run, i) => [i > 0 && ', ', runLink(run), ` (${run.user}'s ${run.name})`]);
  return [...named, runs.length > MOST_NAMED && ` and ${count(runs.length - MOST_NAMED)} more`];
}

// `part` is 'night' for the whole night that the run is in.
export function showCoverage(main, signal, run, part) {
  const isNight = part === 'night';
  fill(main, h('p.faint', 'Reading the coverage.'));
  poll(`coverage/${run}${isNight ? '/night' : ''}`, signal, (coverage) => {
    const {runs, baselines, lost, lost_points, unfinished_runs} = coverage;
    const [{night, name}] = runs;
    const isCompared = baselines.length > 0;
    const lostList = new PagedTable([['Point', (point) => h('code', titled(point)), 'wide']], 10);
    fill(
      main,
      h(
        'div.row',
        h('h1.rest', `Coverage of ${isNight ? `night ${night}` : name}`),
        !isNight && night && h('a', {href: `#coverage/${run}/night`}, 'Coverage of the night'),
        !isNight && command(`tine coverage ${run}`),
      ),
      h('p.faint', 'Of ', nameRuns(runs), isCompared ? ['; compared with ', ...nameRuns(baselines)] : '; with no baseline'),
      unfinished_runs > 0 && h('p.card.toned.unfinished', `This leaves out ${counted(unfinished_runs, 'run')} still going.`),
      h(
        'div.tiles',
        tile('covered', share(coverage)),
        tile('points', count(coverage.points)),
        isCompared && [tile('change', change(coverage)), tile('gained', count(coverage.gained)), tile('lost', count(lost), lost && 'failed')],
      ),
      h('section.card', {id: 'kinds'}, h('h2', 'By kind'), table(columns('Kind', isCompared), coverage.kinds)),
      modulesCard(coverage, isCompared),
      lost > 0 && h('section.card', {id: 'lost'}, h('h2', `No longer covered${lost > lost_points.length ? `: the first ${lost_points.length}` : ''}`), lostList.show(lost_points)),
    );
    return true;
  });
}
