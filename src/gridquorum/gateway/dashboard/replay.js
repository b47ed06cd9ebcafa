// The controls that choose which block of a recorded run the page shows.

import { findElement, html } from "./dom.js";
import { formatClock, formatName, formatTime } from "./format.js";
import { patchChildren, setText } from "./patch.js";

let recording = null;
// Null shows the last block. The replay plays while `height` is below `stopHeight`.
let height = null;
let stopHeight = null;

const isPlaying = () => height < stopHeight;
const getEndHeight = (event) => event.end_height ?? recording.last_height;

function playRange(firstHeight, lastHeight) {
  [height, stopHeight] = [firstHeight, lastHeight].map((value) =>
    Math.min(Math.max(value, recording.first_height), recording.last_height),
  );
}

// Returns the query parameters for the next poll, which is one block further while the replay plays.
export function advanceReplay() {
  if (isPlaying()) height += 1;
  return height === null ? {} : { height };
}

export function resetReplay() {
  height = stopHeight = null;
}

function createEventButton(event, index, shownHeight) {
  const isActive = event.start_height <= shownHeight && shownHeight <= getEndHeight(event);
  const [kind, ...words] = event.description.split(" ");
  const text = [formatTime(event.start), formatName(kind), ...words].join(" ");
  return html("button", { type: "button", value: index, "aria-current": isActive }, text);
}

export function showReplay(district) {
  recording = district?.recording ?? null;
  findElement("#replay").hidden = !recording;
  if (!recording) return;
  const { first_height: min, last_height: max, events } = recording;
  const ariaValueText = formatClock(district.time);
  Object.assign(findElement("#position"), { min, max, value: height ?? max, ariaValueText });
  setText(findElement("#play"), isPlaying() ? "Pause" : "Play");
  const buttons = events.map((event, index) => createEventButton(event, index, district.height));
  patchChildren(findElement("#events"), buttons);
}

// An event's button plays it from its start to its end, and calls `onEvent`.
export function startReplayControls(onEvent) {
  findElement("#position").oninput = ({ target }) => playRange(target.valueAsNumber, target.valueAsNumber);
  findElement("#play").onclick = () => {
    const isAtEnd = height === null || height === recording.last_height;
    if (isPlaying()) playRange(height, height);
    else playRange(isAtEnd ? recording.first_height : height, recording.last_height);
  };
  findElement("#events").onclick = ({ target }) => {
    const event = recording.events[target.value];
    if (!event) return;
    playRange(event.start_height, getEndHeight(event));
    onEvent();
  };
}
