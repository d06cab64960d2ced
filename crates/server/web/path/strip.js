// The strip: lanes that show where along the path things occur, and lead there.

import { readOutline } from "../api.js";
import { h, put, sum, visible } from "../dom.js";
import { hasText } from "../filter.js";
import { byInterest, kindBadge, kindClass } from "../parts/kinds.js";
import { loadInto, someKinds } from "../parts/notices.js";
import { eventLane, Scale } from "./lane.js";
import { outcomeLane } from "./outcome-lane.js";

export class Strip {
  #ofEvents = h("div", { class: "lane-group" });
  #ofOutcomes = h("div", { class: "lane-group" });
  #finding = h("div");
  #note = h("div");
  element = h(
    "div",
    { class: "strip" },
    h("div", { class: "lanes" }, this.#ofOutcomes, this.#ofEvents),
    this.#finding,
    this.#note,
  );
  #pane;
  #scale = null;
  #outcomeLane = null;
  #position = null;

  constructor(pane) {
    this.#pane = pane;
  }

  loadEvents() {
    const { tree, leaf, firstDepth, signal } = this.#pane.source;
    const { filter } = this.#pane;
    loadInto(this.#ofEvents, "Counting the path's events…", async () => {
      const outline = await readOutline(tree, leaf, firstDepth, { ...filter, kinds: [] }, signal);
      // The kinds that were chosen may be among those that an outline of all has no room for.
      const ofChosen =
        outline.kinds_truncated && filter.kinds.length > 0
          ? await readOutline(tree, leaf, firstDepth, filter, signal)
          : outline;
      const counts = { ...outline.events_by_kind, ...ofChosen.events_by_kind };
      const bucketDepths = outline.bucket_depths;
      const scale = (this.#scale = new Scale(firstDepth, outline.nodes));
      const isChosen = (kind) => filter.kinds.length === 0 || filter.kinds.includes(kind);
      const kinds = byInterest(Object.keys(counts).map((kind) => [kind, sum(counts[kind])]))
        .map(([kind]) => kind)
        .sort((a, b) => isChosen(b) - isChosen(a));
      const lane = (attributes, kind, parts) =>
        eventLane(attributes, {
          scale,
          bucketDepths,
          seek: (...where) => this.#pane.seeker.seek(kind, ...where),
          ...parts,
        });
      const lanes = kinds.map((kind) => {
        const attributes = {
          class: `lane ${kindClass(kind)}${isChosen(kind) ? "" : " filtered-out"}`,
          "data-kind": kind,
        };
        return lane(attributes, kind, { name: visible(kind), label: kindBadge(kind), counts: counts[kind] });
      });
      const chosen = Object.keys(ofChosen.events_by_kind)
        .filter(isChosen)
        .map((kind) => counts[kind]);
      if (ofChosen.kinds_truncated) chosen.push(ofChosen.other_events);
      if (hasText(filter) && chosen.length > 0) {
        const all = chosen[0].map((_, bucket) => sum(chosen.map((ofKind) => ofKind[bucket])));
        this.#pane.seeker.matches = { counts: all, bucketDepths };
        const label = h("span", { class: "lane-label" }, "matches");
        lanes.unshift(
          lane({ class: "lane match-lane hue-match" }, null, { name: "match", label, counts: all }),
        );
      }
      const none = hasText(filter) ? "No event holds the text." : "No events.";
      put(this.#ofEvents, lanes, kinds.length === 0 && h("p", { class: "muted" }, none));
      const note = `Only ${kinds.length} of the path's kinds have a lane. Choose another above to see its lane.`;
      put(this.#note, outline.kinds_truncated && h("p", { class: "lane-note" }, note));
      this.showPosition();
    });
  }

  /** `read()` resolves to the `removed` kinds of crash. If others can be counted, it adds the `outcomes` and the path's `nodes`. */
  loadOutcomes(read) {
    loadInto(this.#ofOutcomes, "Counting the runs below…", async () => {
      const answer = await read();
      const left = `The share of crashes cannot count ${someKinds(answer.removed)}, which a pruning has not kept whole.`;
      put(this.#finding, answer.removed.length > 0 && h("p", { class: "no-finding" }, left));
      if (!answer.outcomes) return put(this.#ofOutcomes);
      this.#scale = new Scale(this.#pane.source.firstDepth, answer.nodes);
      this.#outcomeLane = outcomeLane(answer.outcomes, this.#scale, this.#pane);
      put(this.#ofOutcomes, this.#outcomeLane.element);
      put(this.#finding, this.#outcomeLane.finding, ...this.#finding.children);
      this.showPosition();
    });
  }

  /** `depth` is the one whose share of crashes is shown as a figure. */
  showPosition(position = this.#position) {
    this.#position = position;
    if (!position || !this.#scale) return;
    const [left, right] = [position.top, position.bottom + 1].map((depth) => this.#scale.x(depth));
    for (const marker of this.element.querySelectorAll(".in-view")) {
      marker.setAttribute("x", left);
      marker.setAttribute("width", right - left);
    }
    this.#outcomeLane?.showDepth(position.depth);
  }
}
