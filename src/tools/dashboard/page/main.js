// Shows the view that the address names: #runs, #nodes, #run/ID, #run/ID/TASK, #test/ID/TASK, #history/ID or
// #history/ID/TASK.

import {get, pause, showTrouble} from './api.js';
import {showHistory} from './history.js';
import {showNodes} from './nodes.js';
import {showRun} from './run.js';
import {showRuns} from './runs.js';
import {showTest} from './test.js';

let leaving = new AbortController();

function route() {
  leaving.abort();
  leaving = new AbortController();
  showTrouble('');
  const main = document.querySelector('main');
  const [, view, run, task] = location.hash.match(/^#(run|test|history)\/(\w+)(?:\/([\d.]+))?$/) ?? [];
  const tab = location.hash === '#nodes' ? '#nodes' : '#runs';
  for (const link of document.querySelectorAll('nav a')) link.ariaCurrent = link.hash === tab ? 'page' : null;
  document.title = run ? `${run} - Tine` : 'Tine';
  const views = {run: showRun, test: showTest, history: showHistory, '#nodes': showNodes, '#runs': showRuns};
  views[view ?? tab](main, leaving.signal, run, task);
}

addEventListener('hashchange', route);
route();

// The node that serves the page can change, or die.
for (;; await pause()) {
  const {user, server = ''} = await get('viewer', AbortSignal.timeout(5000)).catch(() => ({}));
  document.getElementById('viewer').textContent = user ? `${user}, through ${server}` : server;
}
