// Asking the server, once or again and again.

const SHORTEST_PAUSE_MS = 2000;
const LONGEST_SILENCE_MS = 5000; // After it, what is shown no longer counts as current.
const ESCAPES = /\x1b(?:\[[0-?]*[ -/]*[@-~]?|\][^\x07\x1b\n]*(?:\x07|\x1b\\)|\([A-Z0-2])?/g;

// Text is shown without what would have coloured it in a terminal.
const parse = (text) => JSON.parse(text, (_, value) => (typeof value === 'string' ? value.replace(ESCAPES, '') : value));

// It lasts for as long as nobody can see the tab.
export async function pause(milliseconds = SHORTEST_PAUSE_MS) {
  await new Promise((resolve) => setTimeout(resolve, milliseconds));
  await new Promise(requestAnimationFrame);
}

async function getText(path, signal) {
  const response = await fetch(`api/${path}`, {signal}).catch((error) => {
    throw signal?.aborted ? error : new Error('There is no answer. Is `tine dashboard` still running?');
  });
  const text = await response.text();
  if (!response.ok) throw Object.assign(new Error(text), {isFinal: response.status !== 503});
  return text;
}

export async function get(path, signal) {
  return parse(await getText(path, signal));
}

// `word` is a task's id, or a test's name.
export async function findTask(run, word, signal) {
  if (/^0(\.\d+)*$/.test(word)) return word;
  const hex = [...new TextEncoder().encode(word)].map((byte) => byte.toString(16).padStart(2, '0')).join('');
  return get(`task/${run}/${hex}`, signal);
}

// With a message, all that the page shows is marked as being of the time `asOf`.
export function showTrouble(message, asOf) {
  const age = asOf ? `\nWhat is shown is as of ${asOf.toLocaleString()}.` : '';
  Object.assign(document.getElementById('trouble'), {textContent: message.trim() + age, hidden: !message});
  document.querySelector('main').classList.toggle('stale', Boolean(message));
}

// Calls `show` with each new answer, until that returns true or `signal` is aborted. A slow server is asked less often,
// and none is asked for a tab that nobody can see. `showUnknown` is called when the last answer has gone stale.
export async function poll(path, signal, show, showUnknown, shortestPause = SHORTEST_PAUSE_MS) {
  let [last, answered, hasFailed] = [];
  const doubt = (message) => {
    if (signal.aborted) return;
    showTrouble(message, answered);
    if (!showUnknown || !last) return;
    showUnknown(parse(last));
    last = null;
  };
  while (!signal.aborted) {
    const start = performance.now();
    const silence = setTimeout(() => hasFailed || doubt('Waiting for an answer.'), LONGEST_SILENCE_MS);
    try {
      const text = await getText(path, signal).finally(() => clearTimeout(silence));
      showTrouble('');
      if (text !== last && show(parse(text))) return;
      [last, answered, hasFailed] = [text, new Date(), false];
    } catch (error) {
      hasFailed = true;
      doubt(error.message);
    }
    await pause(Math.min(Math.max(shortestPause, 4 * (performance.now() - start)), 10 * SHORTEST_PAUSE_MS));
  }
}

// A command with what it needs to reach these runs from any terminal. Only `tine dashboard` knows that.
const [homeSetting, clusterFlag] = await Promise.all(['home-setting', 'cluster-flag'].map((path) => get(path).catch(() => '')));
export const inFull = (command) => homeSetting + command + clusterFlag;
