// The cause of a failure, as `tine why` has found it.

import {get, pause} from './api.js';
import {count, counted} from './format.js';
import {command, fill, h, runLink, table, testLink, titled} from './parts.js';

const MOST_CAUSES = 100;
const SIGNAL_COLUMNS = [
  ['Signal', (signal) => h('code', signal.name)],
  ['Passing', (signal) => h('code', signal.good)],
  ['Failing', (signal) => h('code', signal.bad)],
  ['Assigned at', (signal) => h('code', titled(signal.lines)), 'wide'],
];

// Each run that it names is a link.
const withLinks = (text) => text.split(/(?<=\brun )([0-9a-f]{12,16})\b/).map((part, i) => (i % 2 ? runLink({run: part}) : part));

const rest = (shown, total) => total > shown && h('p.faint', `And ${count(total - shown)} more.`);

function diagnosisParts(found) {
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

// For the morning report. Its element lasts, and is drawn again only when there is news.
export class CausesCard {
  #shown;
  element = h('section.card', {id: 'causes'});

  show(runs) {
    const all = runs.flatMap((run) => (run.why ?? []).map((found) => [run, found])).reverse();
    const news = JSON.stringify(all.map(([, found]) => found));
    if (news === this.#shown) return;
    this.#shown = news;
    const entry = ([run, found], position) => h(
      'details',
      {open: position === 0},
      h('summary', testLink(run.run, found), h('code', found.error), h('span.faint', `${run.user}'s ${run.name}`)),
      h('div.stack', diagnosisParts(found)),
    );
    fill(this.element, all.length > 0 && h('h2', 'Causes that have been found'), all.slice(0, MOST_CAUSES).map(entry), rest(MOST_CAUSES, all.length));
  }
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
  const title = h('div.row', h('h2.rest', 'Cause'), test.has_run_ended && [command(`tine why ${run} --task ${test.word}`), button]);
  return h('section.card', {id: 'why'}, title, body);
}
