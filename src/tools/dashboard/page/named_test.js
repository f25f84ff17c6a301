// What a search for one test's whole name finds: that test in the last run of each job in which it did not pass.

import {findTask, get} from './api.js';
import {counted, nightOf} from './format.js';
import {historyInBrief} from './history.js';
import {badge, command, fill, h, runLink, testLink} from './parts.js';

const MOST_JOBS = 10;

function describe(test, signal) {
  const {run, verbs} = test;
  const verb = verbs.includes('debug') ? 'debug' : verbs.includes('logs') && 'logs';
  const facts = [`${run.user}'s ${run.name}`, nightOf(run), test.seed !== null && `seed ${test.seed}`];
  return [
    h(
      'div.row',
      testLink(run.run, test),
      badge(test.verdict),
      test.new && badge('new'),
      h('span.faint.rest', `${facts.filter(Boolean).join(' · ')} · run `, runLink(run)),
      verb && command(`tine ${verb} ${run.run} --task ${test.word}`),
    ),
    h('code', test.reason?.split('\n')[0]),
    historyInBrief(run.run, test.task, signal),
  ];
}

export class NamedTestCard {
  element = h('section.card', {id: 'named-test'});
  #shown = new Map();

  constructor(signal) {
    this.signal = signal;
  }

  // `runs` are those in which it did not pass, oldest first.
  show(name, runs) {
    const latest = [...new Map(runs.map((run) => [JSON.stringify([run.user, run.name]), run])).values()].reverse();
    const keyOf = (run) => `${run.run} ${run.status} ${name}`;
    const entryOf = (run) => [keyOf(run), this.#shown.get(keyOf(run)) ?? this.#load(name, run)];
    this.#shown = new Map(latest.slice(0, MOST_JOBS).map(entryOf));
    const rest = latest.length > MOST_JOBS && h('p.faint', `And in ${counted(latest.length - MOST_JOBS, 'more job')}, below.`);
    fill(this.element, runs.length > 0 && h('h2', 'The test with that name'), [...this.#shown.values()], rest);
  }

  #load(name, {run}) {
    const element = h('div.stack');
    findTask(run, name, this.signal)
      .then((task) => get(`test/${run}/${task}`, this.signal))
      .then((test) => fill(element, describe(test, this.signal)), (error) => fill(element, h('p.faint', error.message)));
    return element;
  }
}
