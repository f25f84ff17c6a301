// One test, or any other task: its error, the commands that debug it, its waveform, and the ends of its logs.

import {poll} from './api.js';
import {duration, moment} from './format.js';
import {historyInBrief} from './history.js';
import {logsCard} from './log_card.js';
import {badge, command, fill, h, runLink} from './parts.js';
import {WaveCard} from './wave_card.js';
import {whyCard} from './why_card.js';

function heading(test) {
  const {run} = test;
  const facts = [
    `${run.user}'s ${run.name}`,
    moment(run.submitted),
    test.seed !== null && `seed ${test.seed}`,
    test.cpu_seconds && `${duration(test.cpu_seconds)} of processor time`,
  ];
  const name = test.name === test.task ? `Task ${test.task}` : test.name;
  const attempts = h('a', {href: `#run/${run.run}/${test.task}`}, 'where it ran');
  const history = test.name !== test.task && [' · ', h('a', {href: `#history/${run.run}/${test.task}`}, 'history')];
  return [
    h('div.row', h('h1', name), badge(test.verdict), test.new && badge('new')),
    h('p.faint', 'run ', runLink(run), ` · ${facts.filter(Boolean).join(' · ')} · `, attempts, history),
  ];
}

function outcome(test) {
  const end = test.verdict === 'unfinished' ? '' : ' --end'; // It may have none.
  const forms = [['debug', end], ['replay', ''], ['logs', '']].filter(([verb]) => test.verbs.includes(verb));
  const hasEnded = !['running', 'waiting', 'unfinished'].includes(test.verdict); // Or its rerun might never end.
  if (test.seed !== null && hasEnded) forms.unshift(['rerun', '']); // Only a listed test has a seed.
  return h(
    `section.card.toned.${test.verdict}`,
    {id: 'outcome'},
    test.waiver ? h('p', h('b', 'Waived: '), test.waiver) : null,
    test.unneeded_waiver ? h('p', h('b', 'It no longer needs its waiver: '), test.unneeded_waiver) : null,
    test.reason ? h('pre', test.reason) : null,
    h('div.row', forms.map(([verb, rest]) => command(`tine ${verb} ${test.run.run} --task ${test.word}${rest}`))),
  );
}

function pastOf(test, signal) {
  const hasPast = test.has_run_ended && test.name !== test.task && ['failed', 'timeout', 'waived'].includes(test.verdict);
  return hasPast && h('section.card', {id: 'past'}, historyInBrief(test.run.run, test.task, signal));
}

export function showTest(main, signal, run, task = '0') {
  fill(main, h('p.faint', `Looking for task ${task} of run ${run}.`));
  poll(`test/${run}/${task}`, signal, (test) => {
    document.title = `${test.name} - Tine`;
    fill(main, h('div', heading(test)), outcome(test), pastOf(test, signal), whyCard(test, signal), logsCard(test), new WaveCard(test, signal).element);
    return test.has_run_ended;
  });
}
