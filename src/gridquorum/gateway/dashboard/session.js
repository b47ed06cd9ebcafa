// The token, the form that asks for it, and the requests that carry it.

import { findElement } from "./dom.js";

const REQUEST_TIMEOUT_MS = 5000;
// Anything else cannot be a token, and `fetch` throws on most of it before it sends the request.
const TOKEN_PATTERN = /^[!-~]+$/;

class HttpError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const hasToken = () => Boolean(sessionStorage.token);

export async function fetchAnswer(path, parameters) {
  if (!TOKEN_PATTERN.test(sessionStorage.token)) {
    throw new HttpError(401, "It contains a space, a curly quote or another character that no token has.");
  }
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401)
    throw new HttpError(401, "It differs from the one in the gateway's token file.");
  if (response.ok) return response.json();
  // A proxy's error is not JSON.
  const { error } = await response.json().catch(() => ({ error: "it gave no cause" }));
  throw new HttpError(response.status, error);
}

export function signOut(cause) {
  sessionStorage.removeItem("token");
  findElement("#sign-in").hidden = false;
  findElement("#sign-in-error").textContent = cause ? `Token refused. ${cause}` : "";
  findElement("#token").select();
}

function signIn(token) {
  sessionStorage.token = token.trim();
  findElement("#sign-in").hidden = hasToken();
}

function takeTokenFromUrl() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  signIn(token);
  history.replaceState(null, "", location.pathname);
}

export function startSession() {
  findElement("#sign-in").onsubmit = (event) => {
    event.preventDefault();
    signIn(findElement("#token").value);
  };
  addEventListener("hashchange", takeTokenFromUrl);
  takeTokenFromUrl();
  if (!hasToken()) signOut();
}
