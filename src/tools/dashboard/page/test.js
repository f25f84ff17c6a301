// One test, or any other task: its error, the commands that debug it, its waveform, and the ends of its logs.

import {poll} from './api.js';
import {bytes, duration, moment} from './format.js';
import {BETWEEN_LOOKS_MS, keepPlaceInLog, renewer} from './live_test.js';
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
    h('div.row', forms.map(([verb, rest]) => command(`tine ${verb} ${test.run.run} --task ${test.word}${rest}`))),
  );
}

function logsCard({logs, reason, verbs, has_run_ended}) {
  const [body, size] = [h('div'), h('span.faint.rest')];
  const show = (log) => {
    tabs.forEach((tab, i) => (tab.ariaPressed = logs[i] === log));
    fill(size, log.whole === false && `The end of its ${bytes(log.bytes)}.`);
    fill(body, log.error ? h('p.faint', log.error) : h('div.text.end', h('pre', log.text)));
  };
  const tabs = logs.map((log) => h('button.mono', {onclick: () => show(log)}, log.name));
  fill(body, h('p.faint', has_run_ended || (verbs.includes('logs') && !verbs.includes('cancel')) ? 'The run has no text of it.' : 'None of its text has come yet.'));
  if (logs.length > 0) show(logs.find((log) => reason?.includes(log.name)) ?? logs[0]);
  return h('section.card', {id: 'log'}, h('div.row', h('h2', 'Log'), size, tabs), body);
}

export function showTest(main, signal, run, task = '0') {
  fill(main, h('p.faint', `Looking for task ${task} of run ${run}.`));
  const renew = renewer(main);
  poll(`test/${run}/${task}`, signal, (test) => {
    document.title = `${test.name} - Tine`;
    const cards = [
      [[test.verdict, test.new, test.cpu_seconds], () => h('div', heading(test))],
      [[test.verdict, test.verbs], () => outcome(test)],
      [[test.verdict, test.has_run_ended], () => whyCard(test, signal)],
      [[test.logs, test.verbs], () => logsCard(test), keepPlaceInLog],
      [[test.can_replay], () => new WaveCard(test, signal).element],
    ];
    renew(cards);
    return test.has_run_ended;
  }, null, BETWEEN_LOOKS_MS);
}
