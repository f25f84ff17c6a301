// Numbers, as people read them.

export const clamp = (value, low, high) => Math.min(Math.max(value, low), high);

export const count = (number) => number.toLocaleString('en-US');

export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? '' : 's'}`;

export function duration(seconds) {
  if (seconds === 0) return '0';
  if (seconds < 1) return `${Number((seconds * 1000).toPrecision(3))} ms`;
  if (seconds < 60) return `${Number(seconds.toPrecision(3))} s`;
  const whole = Math.round(seconds);
  const inParts = (total, large, small) =>
    `${Math.floor(total / 60)} ${large}${total % 60 ? ` ${total % 60} ${small}` : ''}`;
  return whole < 3600 ? inParts(whole, 'min', 's') : inParts(Math.round(whole / 60), 'h', 'min');
}

export function bytes(size) {
  const power = Math.min(Math.floor(Math.log2(Math.max(size, 1)) / 10), 5);
  return `${Number((size / 1024 ** power).toFixed(1))} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][power]}`;
}

export const labelsOf = (run) => Object.entries(run.labels ?? {}).map(([name, value]) => `${name}=${value}`).join(' ');

// Rounded down, so that 100% means all.
export const percent = (rate) => (rate === null ? '' : `${Math.floor(1000 * rate + 1e-9) / 10}%`);

export const nightOf = (run) => run.night ?? moment(run.submitted);

export const momentIn = (seconds) => moment(Date.now() + 1000 * seconds);

export function moment(iso) {
  const style = {month: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit', hourCycle: 'h23'};
  return new Date(iso).toLocaleString([], style);
}
