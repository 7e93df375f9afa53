// Talks to the controller. The token lives in this tab's session storage and goes in a header, never in a cookie.

import { h, pause } from "./dom.js";

const PATIENCE_MS = 30_000;

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => sessionStorage.setItem("token", value),
  forget: () => sessionStorage.removeItem("token"),
};

async function send(path, query, { timeoutMs = 30_000, headers, ...options } = {}) {
  if (/[^ -~]/.test(token.get())) throw new Error("A token is plain ASCII. Look for a curly quote in this one.");
  const given = Object.entries(query).filter(([, value]) => value != null && value !== "");
  const response = await fetch(given.length ? `${path}?${new URLSearchParams(given)}` : path, {
    ...options,
    headers: { ...headers, Authorization: `Bearer ${token.get()}` },
    signal: AbortSignal.timeout(timeoutMs),
  }).catch(() => {
    throw new Error("The controller did not answer.");
  });
  if (response.headers.get("Content-Type") === "application/problem+json") {
    throw Object.assign(new Error((await response.json()).detail), { status: response.status });
  }
  return response;
}

export const get = async (path, query = {}, timeoutMs) => (await send(path, query, { timeoutMs })).json();

export async function save(path, query, name) {
  const response = await send(path, query, { timeoutMs: 3_600_000 });
  const url = URL.createObjectURL(await response.blob().catch(() => {
    throw new Error("The download broke off, so nothing was saved. The controller's log says why.");
  }));
  h("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}

/** Gives an order and follows it to its end. Its id is chosen here, so sending it again starts nothing new. */
export async function order(type, body, onProgress = () => {}) {
  const id = `${type}-${crypto.randomUUID().slice(-10)}`;
  const headers = { "Idempotency-Key": id, Prefer: "respond-async", "Content-Type": "application/json" };
  let attempts = 0;
  const start = { method: "POST", body: JSON.stringify(body), headers, timeoutMs: 8000 };
  let operation = null;
  let heard = performance.now();
  while (!operation?.outcome) {
    try {
      if (!operation) headers["Siteswitch-Attempt"] = String(++attempts);
      operation = operation
        ? await get(`/api/operations/${operation.operation}`, { revision: operation.revision, wait_s: 0.5 }, 8000)
        : await (await send(`/api/${type}`, {}, start)).json();
      heard = performance.now();
      onProgress(operation);
    } catch (error) {
      if (!operation && error.status < 500) throw error;
      if (performance.now() - heard > PATIENCE_MS) {
        throw new Error(`Contact was lost, so the outcome of ${id} is unknown. Open another controller's history.`);
      }
      await pause(500);
    }
  }
  return operation;
}
