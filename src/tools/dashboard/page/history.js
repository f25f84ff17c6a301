// A job's history, or one test's: its runs from night to night, and since when its tests have failed.

import {get, poll} from './api.js';
import {count, counted, duration, labelsOf, nightOf, percent} from './format.js';
import {PagedTable, badge, fill, h, meter, runLink, tile, titled} from './parts.js';

const COUNTED = ['passed', 'failed', 'timeout', 'waived', 'unfinished'];
const NIGHTS_IN_BRIEF = 14;

const runWithLabels = (run) => run && [nightOf(run), ' ', runLink(run), ' ', h('span.faint', labelsOf(run))];

const FAILING_COLUMNS = [
  ['Test', (streak) => h('span.mono', titled(streak.test)), 'name'],
  ['Verdict', (streak) => badge(streak.verdict)],
  ['Since', (streak) => runWithLabels(streak.since)],
  ['Runs', (streak) => count(streak.runs), 'number'],
  ['But not in', (streak) => runWithLabels(streak.not_in)],
  ['This error since', (streak) => runWithLabels(streak.error_since)],
  ['Error', (streak) => h('code', titled(streak.error)), 'wide'],
];

function runColumns(isOfTest) {
  const seconds = (run) => (isOfTest ? run.cpu_seconds : run.wall_seconds);
  return [
    ['Night', (run) => titled(nightOf(run)), 'name'],
    ['Run', runLink],
    ['Verdict', (run) => badge(run.verdict)],
    ['Passed', (run) => (run.tests === null ? badge('unknown') : run.tests > 0 && `${count(run.passed)} of ${count(run.tests)}`), 'number'],
    ['Rate', (run) => percent(run.pass_rate), 'number'],
    ['', (run) => run.tests > 0 && meter(run.tests, COUNTED.map((verdict) => [verdict, run[verdict]]))],
    [isOfTest ? 'Processor time' : 'Took', (run) => seconds(run) !== null && duration(seconds(run)), 'number'],
    ['Labels', (run) => titled(labelsOf(run)), 'name'],
    ['Error', (run) => h('code', titled(run.error ?? '')), 'wide'],
  ];
}

// Since when a test has failed, and its verdict on each of the last nights. It fills itself in.
export function historyInBrief(run, task, signal) {
  const element = h('div.stack.brief');
  const night = (past) => h('a', {href: `#run/${past.run}`}, badge(past.verdict, `${nightOf(past)}: ${past.verdict}`));
  const show = ({test, runs, failing: [streak], is_whole}) => fill(
    element,
    streak && h(
      'p',
      h('b', `Failing since ${is_whole || streak.not_in ? '' : 'at least '}`),
      runWithLabels(streak.since),
      streak.not_in && [', but not in ', ...runWithLabels(streak.not_in)],
      streak.error_since.run !== streak.since.run && ['; with this error since ', ...runWithLabels(streak.error_since)],
    ),
    h('div.row', h('a.mono', {href: `#history/${run}/${task}`}, test), runs.slice(-NIGHTS_IN_BRIEF).map(night)),
  );
  get(`history/${run}/${task}`, signal).then(show, (error) => fill(element, h('p.faint', `No history: ${error.message}`)));
  return element;
}

export function showHistory(main, signal, run, task) {
  fill(main, h('p.faint', `Reading the history of run ${run}'s job.`));
  poll(`history/${run}${task ? `/${task}` : ''}`, signal, (history) => {
    const job = `${history.user}'s ${history.name} ${history.choice}`.trim();
    const failing = new PagedTable(FAILING_COLUMNS, 10).show(history.failing);
    fill(
      main,
      h('div.row', h('h1', `History of ${history.test ?? history.name}`), h('span.faint.rest', job)),
      h('div.tiles', tile('runs', count(history.runs.length)), history.pass_rate !== null && tile('passed', percent(history.pass_rate))),
      !history.is_whole && h('p.card.toned.unfinished', `This goes by the last ${counted(history.runs.length, 'run')}; \`tine history\` has all.`),
      history.failing.length > 0 && h('section.card', {id: 'failing'}, h('h2', 'Failing'), failing),
      h('section.card', {id: 'history'}, h('h2', 'Runs'), new PagedTable(runColumns(Boolean(task)), 31).show(history.runs.reverse())),
    );
    return true;
  });
}
