// Shows the view that the address names: #runs, #nodes, #run/ID or #run/ID/TASK.

import {get} from './api.js';
import {showNodes} from './nodes.js';
import {showRun} from './run.js';
import {showRuns} from './runs.js';

let leaving = new AbortController();

function route() {
  leaving.abort();
  leaving = new AbortController();
  const main = document.querySelector('main');
  const [, run, task] = location.hash.match(/^#run\/(\w+)(?:\/([\d.]+))?$/) ?? [];
  const tab = location.hash === '#nodes' ? '#nodes' : '#runs';
  for (const link of document.querySelectorAll('nav a')) link.ariaCurrent = link.hash === tab ? 'page' : null;
  document.title = run ? `${run} - Tine` : 'Tine';
  (run ? showRun : tab === '#nodes' ? showNodes : showRuns)(main, leaving.signal, run, task);
}

addEventListener('hashchange', route);
route();

const {user, server} = await get('viewer');
document.getElementById('viewer').textContent = user ? `${user}, through ${server}` : server;
