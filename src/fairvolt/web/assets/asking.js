// How a live page asks its own server.

const PATIENCE_MS = 5000;
// An address that differs only in its token loads nothing anew.
const pageToken = () => new URLSearchParams(location.hash.slice(1)).get("token");
const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

/** Null if it does not answer in time. */
async function ask(path, options = {}, patienceMs = PATIENCE_MS) {
  try {
    return await (await fetch(path, { ...options, signal: AbortSignal.timeout(patienceMs) })).json();
  } catch {
    return null;
  }
}
