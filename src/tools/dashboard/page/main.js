// Shows the view that the address names: #runs, #nodes, #run/ID, #run/ID/TASK, #test/ID/TASK, #history/ID,
// #history/ID/TASK, #coverage/ID or #coverage/ID/night. A TASK is an id, or a test's name.

import {findTask, get, pause, showTrouble} from './api.js';
import {showCoverage} from './coverage.js';
import {showHistory} from './history.js';
import {showNodes} from './nodes.js';
import {showRun} from './run.js';
import {showRuns} from './runs.js';
import {showTest} from './test.js';

let leaving = new AbortController();

const VIEWS = {run: showRun, test: showTest, history: showHistory, coverage: showCoverage, '#nodes': showNodes, '#runs': showRuns};

async function route() {
  leaving.abort();
  leaving = new AbortController();
  showTrouble('');
  const main = document.querySelector('main');
  const {signal} = leaving;
  const [, view, run, word] = location.hash.match(/^#(run|test|history|coverage)\/(\w+)(?:\/(.+))?$/) ?? [];
  const tab = location.hash === '#nodes' ? '#nodes' : '#runs';
  for (const link of document.querySelectorAll('nav a')) link.ariaCurrent = link.hash === tab ? 'page' : null;
  document.title = run ? `${run} - Tine` : 'Tine';
  try {
    const task = word && view !== 'coverage' ? await findTask(run, decodeURIComponent(word), signal) : word;
    if (!signal.aborted) VIEWS[view ?? tab](main, signal, run, task);
  } catch (error) {
    if (signal.aborted) return;
    main.replaceChildren();
    showTrouble(error.message);
  }
}

addEventListener('hashchange', route);
route();

// The node that serves the page can change, or die.
for (;; await pause()) {
  const {user, server = ''} = await get('viewer', AbortSignal.timeout(5000)).catch(() => ({}));
  document.getElementById('viewer').textContent = user ? `${user}, through ${server}` : server;
}
