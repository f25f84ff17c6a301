// A test's logs. It opens the one that has the test's error, at that line.

import {bytes, count, counted} from './format.js';
import {command, fill, h} from './parts.js';

const MOST_NAMED = 20;

function textOf({text, lines_before}) {
  if (lines_before === undefined) return h('div.text.end', h('pre', text));
  const lines = text.split('\n');
  const mark = h('mark', lines[lines_before]);
  const before = lines.slice(0, lines_before).map((line) => `${line}\n`).join('');
  const element = h('div.text', h('pre', before, mark, ['', ...lines.slice(lines_before + 1)].join('\n')));
  requestAnimationFrame(() => (element.scrollTop += mark.getBoundingClientRect().top - element.getBoundingClientRect().top - element.clientHeight / 2));
  return element;
}

function partOf(log) {
  if (log.whole !== false) return null;
  return log.line ? `Around line ${count(log.line)} of its ${bytes(log.bytes)}.` : `The end of its ${bytes(log.bytes)}.`;
}

function others(unread, {run, name, word}) {
  const names = unread.slice(0, MOST_NAMED).map((log) => log.name).join(', ');
  return h(
    'div.row',
    h('span.faint', `And ${counted(unread.length, 'more log')}: ${names}${unread.length > MOST_NAMED ? ', ...' : ''}`),
    command(`tine wait ${run.run} --out logs${word === name ? ` --only ${word}` : ''}`),
  );
}

export function logsCard(test) {
  const {reason, verbs, has_run_ended} = test;
  const logs = test.logs.filter((log) => 'text' in log || log.error);
  const unread = test.logs.filter((log) => !logs.includes(log));
  const [body, size] = [h('div'), h('span.faint.rest')];
  const show = (log) => {
    tabs.forEach((tab, i) => (tab.ariaPressed = logs[i] === log));
    fill(size, partOf(log));
    fill(body, log.error ? h('p.faint', log.error) : textOf(log));
  };
  const tabs = logs.map((log) => h('button.mono', {onclick: () => show(log)}, log.name));
  fill(body, h('p.faint', has_run_ended || (verbs.includes('logs') && !verbs.includes('cancel')) ? 'The run has no text of it.' : 'None of its text has come yet.'));
  if (logs.length > 0) show(logs.find((log) => log.has_error) ?? logs.find((log) => reason?.includes(log.name)) ?? logs[0]);
  return h('section.card', {id: 'log'}, h('div.row', h('h2', 'Log'), size, tabs), body, unread.length > 0 && others(unread, test));
}
