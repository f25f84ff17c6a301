// Asking the server, once or again and again.

const SHORTEST_PAUSE_MS = 2000;

async function getText(path, signal) {
  const response = await fetch(`api/${path}`, {signal}).catch((error) => {
    throw signal?.aborted ? error : new Error('There is no answer. Is `tine dashboard` still running?');
  });
  const text = await response.text();
  if (!response.ok) throw new Error(text);
  return text;
}

export async function get(path, signal) {
  return JSON.parse(await getText(path, signal));
}

function showTrouble(message) {
  Object.assign(document.getElementById('trouble'), {textContent: message, hidden: !message});
}

// Calls `show` with each new answer, until that returns true or `signal` is aborted. A slow server is asked less often,
// and none is asked for a tab that nobody can see.
export async function poll(path, signal, show) {
  for (let last; !signal.aborted; ) {
    const start = performance.now();
    try {
      const text = await getText(path, signal);
      showTrouble('');
      if (text !== last && show(JSON.parse(text))) return;
      last = text;
    } catch (error) {
      if (!signal.aborted) showTrouble(error.message);
    }
    const pause = Math.min(Math.max(SHORTEST_PAUSE_MS, 4 * (performance.now() - start)), 10 * SHORTEST_PAUSE_MS);
    await new Promise((resolve) => setTimeout(resolve, pause));
    await new Promise(requestAnimationFrame);
  }
}

// What a command needs at its end to reach this cluster. Only `tine dashboard` knows.
export const clusterFlag = await get('cluster-flag').catch(() => '');
