// The cause of a failure, as `tine why` has found it.

import {get, pause} from './api.js';
import {count, counted} from './format.js';
import {command, fill, h, runLink, table, titled} from './parts.js';

const SIGNAL_COLUMNS = [
  ['Signal', (signal) => h('code', signal.name)],
  ['Passing', (signal) => h('code', signal.good)],
  ['Failing', (signal) => h('code', signal.bad)],
  ['Assigned at', (signal) => h('code', titled(signal.lines)), 'wide'],
];

// Each run that it names is a link.
const withLinks = (text) => text.split(/(?<=\brun )([0-9a-f]{12,16})\b/).map((part, i) => (i % 2 ? runLink({run: part}) : part));

const rest = (shown, total) => total > shown && h('p.faint', `And ${count(total - shown)} more.`);

export function diagnosisParts(found) {
  return [
    h('p', withLinks(found.summary)),
    found.changes.length > 0 && h('p', `The two differ in ${found.changes.join('; ')}.`),
    rest(found.changes.length, found.change_count),
    found.time !== null && h('p', `The two part at time ${count(found.time)}, in ${counted(found.signal_count, 'signal')}, drivers first:`),
    found.time !== null && table(SIGNAL_COLUMNS, found.signals),
    rest(found.signals.length, found.signal_count),
    ...found.notes.map((note) => h('p.faint', `Note: ${note}`)),
    found.by && h('p.faint', `Found by ${found.by}.`),
  ];
}

export function whyCard(test, signal) {
  const {run} = test.run;
  if (test.verdict !== 'failed' && test.verdict !== 'timeout') return null;
  const diagnosisIn = ({why}) => why?.find((found) => found.task === test.task);
  const body = h('div.stack');
  const show = (found, said) => {
    button.disabled = false;
    button.textContent = found ? 'Search again' : 'Find the cause';
    fill(body, found ? diagnosisParts(found) : h('p.faint', "That runs the test again with its job's earlier programs."), said && h('pre', said));
  };
  const search = async () => {
    button.disabled = true;
    try {
      let now;
      while ((now = await get(`why/${run}/${test.task}`, signal)).state !== 'ended') {
        fill(body, h('p.faint', now.state === 'waiting' ? 'Waiting for other searches.' : 'Searching.'), h('progress'), h('pre', now.said));
        await pause(500);
      }
      const found = diagnosisIn((await get(`test/${run}/${test.task}`, signal)).run);
      show(found, (!found || !now.said.includes(found.summary)) && now.said);
    } catch (error) {
      show(null, error.message);
    }
  };
  const button = h('button', {onclick: search});
  show(diagnosisIn(test.run));
  const title = h('div.row', h('h2.rest', 'Cause'), command(`tine why ${run} --task ${test.word}`), button);
  return h('section.card', {id: 'why'}, title, body);
}
