// One test, or any other task: its error, the commands that debug it, its waveform, and the ends of its logs.

import {poll} from './api.js';
import {duration, moment} from './format.js';
import {historyInBrief} from './history.js';
import {BETWEEN_LOOKS_MS, keepPlaceInLog, renewer} from './live_test.js';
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
  const hasEnded = !['running', 'waiting', 'unfinished'].includes(test.verdict); // Or its replay or rerun might never end.
  const all = [['debug', hasEnded ? ' --end' : ''], ['replay', ''], ['logs', test.verbs.includes('cancel') ? ' --follow' : ''], ['cancel', '']];
  const forms = all.filter(([verb]) => test.verbs.includes(verb));
  if (test.seed !== null && hasEnded) forms.unshift(['rerun', '']); // Only a listed test has a seed.
  return h(
    `section.card.toned.${test.verdict}`,
    {id: 'outcome'},
    test.waiver ? h('p', h('b', 'Waived: '), test.waiver) : null,
    test.unneeded_waiver ? h('p', h('b', 'It no longer needs its waiver: '), test.unneeded_waiver) : null,
    test.reason ? h('pre', test.reason) : null,
    (test.findings ?? []).slice(1).map((finding) => h('p', h('b', finding.waived ? 'Waived too: ' : 'Also: '), h('code', finding.text))),
    h('div.row', forms.map(([verb, rest]) => command(`tine ${verb} ${test.run.run} --task ${test.word}${rest}`))),
  );
}

function pastOf(test, signal) {
  const hasPast = test.has_run_ended && test.name !== test.task && ['failed', 'timeout', 'waived'].includes(test.verdict);
  return hasPast && h('section.card', {id: 'past'}, historyInBrief(test.run.run, test.task, signal));
}

export function showTest(main, signal, run, task = '0') {
  fill(main, h('p.faint', `Looking for task ${task} of run ${run}.`));
  const renew = renewer(main);
  let logs = [];
  poll(`test/${run}/${task}`, signal, (test) => {
    // A test that cannot be seen just now, as while it is being cancelled, keeps what was shown of it.
    if (test.logs.length === 0 && !test.has_run_ended) test.logs = logs;
    logs = test.logs;
    document.title = `${test.name} - Tine`;
    const cards = [
      [[test.verdict, test.new, test.cpu_seconds], () => h('div', heading(test))],
      [[test.verdict, test.verbs], () => outcome(test)],
      [[test.verdict, test.has_run_ended], () => pastOf(test, signal)],
      [[test.verdict, test.has_run_ended], () => whyCard(test, signal)],
      [[test.logs, test.verbs], () => logsCard(test), keepPlaceInLog],
      [[test.can_replay], () => new WaveCard(test, signal).element],
    ];
    renew(cards);
    return test.has_run_ended;
  }, null, BETWEEN_LOOKS_MS);
}
