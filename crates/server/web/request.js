// One request to the node that served this page: its token, its retries, and word of a node that is silent.

import { pause } from "./dom.js";
import { askForToken, currentToken } from "./token.js";

const RETRY_FOR_MS = 4_000;
/** The server gives up on a query after 120 s. */
const GIVE_UP_MS = 130_000;
const PROBE_AFTER_MS = 1_000;
const PROBE_FOR_MS = 3_000;
/** Chromium's longest string has 537 million characters. */
export const REPLY_BYTES = 500e6;
const PAGE_BYTES = 32e6;

export class ApiError extends Error {
  constructor({ code, message, retryable = false, retry_after_ms = 0 }) {
    super(message);
    Object.assign(this, { code, retryable, retryAfterMs: retry_after_ms });
  }
}

/**
 * Resolves to `{ body, headers }`. Retries for a few seconds what is retryable, and asks for a token.
 * With `json` or `sql`, it is a POST. A reply of over `mostBytes` is given up as `too_large`.
 */
export async function request(path, query, signal, { json = null, sql = null, mostBytes = Infinity } = {}) {
  const given = Object.entries(query).filter(([, value]) => value != null);
  const url = `v1/trees${path}?${new URLSearchParams(given)}`;
  const deadline = performance.now() + RETRY_FOR_MS;
  for (let wait = 100; ; wait *= 2) {
    const token = currentToken();
    try {
      return await watched(requestOnce(url, token, { json, sql }, mostBytes, signal));
    } catch (error) {
      signal?.throwIfAborted();
      if (error.code === "unauthorized" || error.code === "forbidden") {
        if (token === currentToken() && !(await askForToken(error.message))) throw error;
      } else if (error.retryable && performance.now() + wait < deadline) {
        await pause(Math.max(wait, error.retryAfterMs));
      } else {
        throw error;
      }
    }
  }
}

/** How much to ask for at once, where only the reply tells how large the nodes are. */
export class PageSize {
  #most;
  #size;

  constructor(most) {
    this.#most = this.#size = most;
  }

  /** Calls `read(size, mostBytes)`, with less until the reply fits. */
  async fit(read) {
    for (let size = this.#size; ; size = Math.ceil(size / 4)) {
      try {
        const page = await read(size, size > 1 ? PAGE_BYTES : REPLY_BYTES);
        this.#size = Math.min(Math.ceil(1.25 * size), this.#most);
        return page;
      } catch (error) {
        if (error.code !== "too_large" || size === 1) throw error;
      }
    }
  }
}

async function requestOnce(url, token, { json, sql }, mostBytes, signal) {
  let response, body;
  try {
    response = await fetch(url, {
      ...(json && { method: "POST", body: JSON.stringify(json) }),
      ...(sql !== null && { method: "POST", body: sql }),
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.any([AbortSignal.timeout(GIVE_UP_MS), signal].filter(Boolean)),
    });
    body = (sql === null ? parse : parseAnswer)(await readText(response, mostBytes));
  } catch (error) {
    if (error instanceof ApiError) throw error;
    if ([414, 431].includes(response?.status))
      throw new ApiError({ code: "too_large", message: "The request is too long. Choose fewer kinds." });
    const message = response
      ? `The reply (HTTP ${response.status}) was not whole.`
      : "The server does not answer.";
    throw new ApiError({ code: "unavailable", message, retryable: true });
  }
  if (!response.ok)
    throw new ApiError(body.error?.code ? body.error : { message: `HTTP ${response.status}` });
  return { body, headers: response.headers };
}

async function readText(response, mostBytes) {
  if (mostBytes === Infinity) return response.text();
  const chunks = [];
  let bytes = 0;
  const write = (chunk) => {
    bytes += chunk.length;
    if (bytes > mostBytes) throw new ApiError({ code: "too_large", message: "The reply is too large." });
    chunks.push(chunk);
  };
  await response.body.pipeTo(new WritableStream({ write }));
  const decoder = new TextDecoder();
  return chunks.map((chunk) => decoder.decode(chunk, { stream: true })).join("");
}

/** An event's time has 64 bits and a JavaScript number only 53, so a longer one is kept as its digits. */
function parse(text) {
  // Looking at every value makes parsing several times slower.
  if (!/"time":-?\d{16}/.test(text)) return JSON.parse(text);
  return JSON.parse(text, (key, value, context) => {
    const rounded = key === "time" && typeof value === "number" && !Number.isSafeInteger(value);
    return rounded ? (context?.source ?? `≈${value}`) : value;
  });
}

/** In an answer to SQL, any whole number or decimal may be that long. */
function parseAnswer(text) {
  if (!/[[,:]-?[\d.]{16}/.test(text)) return JSON.parse(text);
  return JSON.parse(text, (_, value, context) => {
    if (typeof value !== "number") return value;
    if (context) return context.source === String(value) && Math.abs(value) < 2 ** 53 ? value : context.source;
    return Number.isInteger(value) && !Number.isSafeInteger(value) ? `≈${value}` : value;
  });
}

export async function isHealthy() {
  return (await probe())?.ok === true;
}

let probing = null;

/** The reply to a health check, or null if there is none. */
function probe() {
  probing ??= fetch("healthz", { cache: "no-store", signal: AbortSignal.timeout(PROBE_FOR_MS) })
    .catch(() => null)
    .finally(() => (probing = null));
  return probing;
}

const silence = document.getElementById("silence");
let unanswered = 0;

/** A slow answer and a frozen node look alike, so a health check tells them apart. The request goes on. */
async function watched(answer) {
  let isPending = true;
  const check = async () => {
    const reply = await probe();
    if (isPending) silence.hidden = reply !== null;
  };
  const timer = setInterval(check, PROBE_AFTER_MS);
  unanswered++;
  try {
    const reply = await answer;
    silence.hidden = true;
    return reply;
  } finally {
    isPending = false;
    clearInterval(timer);
    if (--unanswered === 0) silence.hidden = true;
  }
}
