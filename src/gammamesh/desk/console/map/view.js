// The map: owns the canvas and camera, and draws the layers in order.

import { listRegionStatuses } from "../attention.js";
import { html, updateChildren } from "../dom.js";
import { getKnownSourceDraftKey } from "../known-source-draft.js";
import { findIncident, state } from "../state.js";
import { describeIncidentStatus, getLocateAttributes, renderIcon } from "../views/parts.js";
import { Backdrop } from "./backdrop.js";
import { BaseLayer, PlaceLayer } from "./base-layer.js";
import { attachGestures, Camera } from "./camera.js";
import { CoverageLayer } from "./coverage-layer.js";
import { DetectorLayer } from "./detector-layer.js";
import { LabelLayout } from "./label-layout.js";
import { drawOverlays } from "./overlay-layer.js";
import { RegionLayer } from "./region-layer.js";

const FIT_MARGIN_PX = 12;
const MARKER_MARGIN_PX = 56;
const MAX_PULSE_COUNT = 3;
const DOT_RADIUS_PX = 7;
/** A label has an icon and padding, and at most this much for each character of its id. */
const [LABEL_BASE_PX, LABEL_CHARACTER_PX] = [36, 9.5];
const LABEL_HEIGHT_PX = 26;
const OFF_VIEW_WIDTH_PX = 170;
const FOCUS_SPACING_COUNT = 9;

export class MapView {
  #camera = new Camera();
  #isDrawScheduled = false;
  #isFitted = true;
  #ownView = null;
  #focusedRoute = null;
  #contentKey = "";
  #dots = new WeakMap();

  constructor(container, handleClick) {
    const { site } = state;
    const scheduleDraw = () => this.#scheduleDraw();
    this.canvas = container.querySelector("canvas");
    this.markers = container.querySelector("#markers");
    this.context = this.canvas.getContext("2d", { alpha: false });
    this.bounds = [0, 1, 2, 3].map((side) =>
      (side < 2 ? Math.min : Math.max)(...site.region_bounds_m.map((bounds) => bounds[side])),
    );
    const areaM2 = site.region_bounds_m.reduce((sum, [a, b, c, d]) => sum + (c - a) * (d - b), 0);
    this.spacingM = Math.sqrt(areaM2 / site.detector_ids.length);
    const invalidate = () => this.backdrop.invalidate();
    this.regionLayer = new RegionLayer(site, this.context, this.bounds);
    this.detectorLayer = new DetectorLayer(site, this.spacingM);
    this.placeLayer = new PlaceLayer(site);
    this.backdrop = new Backdrop(
      [
        new BaseLayer(site, invalidate),
        new CoverageLayer(site, this.context, invalidate),
        this.regionLayer,
        this.detectorLayer,
      ],
      scheduleDraw,
    );
    const handleMove = () => {
      this.#isFitted = false;
      scheduleDraw();
    };
    attachGestures(this.canvas, this.#camera, {
      handleMove,
      handleFit: () => this.fitSite(),
      handleClick(x_m, y_m) {
        const contains = ([a, b, c, d]) => a <= x_m && x_m < c && b <= y_m && y_m < d;
        handleClick({ x_m, y_m, region: site.region_bounds_m.findIndex(contains) });
      },
    });
    this.#resize();
    new ResizeObserver(() => this.#resize()).observe(container);
  }

  /** Redraw, and move to what the operator has just opened. */
  update() {
    const { route } = state;
    this.canvas.classList.toggle("picking", Boolean(state.tool ?? getKnownSourceDraftKey()));
    if (route !== this.#focusedRoute) {
      const incident = findIncident(route.id);
      const regionBounds = route.view === "region" && state.site.region_bounds_m[Number(route.id)];
      if (incident) this.focusOn(incident.x_m, incident.y_m);
      else if (regionBounds && !this.#camera.projectBounds(regionBounds)) this.fitSite();
      else if (route.view === "map") this.#restoreOwnView();
      this.#focusedRoute = route;
    }
    this.#contentKey = JSON.stringify([
      listRegionStatuses(),
      state.overview.health,
      [...state.hiddenLayers],
    ]);
    this.#scheduleDraw();
  }

  /** Undo `focusOn`. The view that the operator chose herself stays. */
  #restoreOwnView() {
    if (this.#ownView?.isFitted) this.fitSite();
    else Object.assign(this.#camera, this.#ownView?.position);
    this.#ownView = null;
  }

  fitSite() {
    this.#ownView = null;
    this.#camera.fitBounds(this.bounds, FIT_MARGIN_PX);
    this.#camera.minScale = this.#camera.scale / 4;
    this.#camera.maxScale = 800 / this.spacingM;
    this.#isFitted = true;
    this.#scheduleDraw();
  }

  focusOn(xM, yM) {
    const { x, y, scale } = this.#camera;
    this.#ownView ??= { isFitted: this.#isFitted, position: { x, y, scale } };
    const marginM = (FOCUS_SPACING_COUNT * this.spacingM) / 2;
    this.#camera.fitBounds([xM - marginM, yM - marginM, xM + marginM, yM + marginM], 0);
    this.zoomBy(1);
    // In a low window the map ends below the screen, so the point goes to its visible middle.
    const { top, bottom, height } = this.canvas.getBoundingClientRect();
    if (top < innerHeight && bottom > innerHeight)
      this.#camera.panBy(0, (((innerHeight - bottom) / 2) * this.#camera.height) / height);
  }

  zoomBy(factor) {
    this.#camera.zoomBy(factor);
    this.#isFitted = false;
    this.#scheduleDraw();
  }

  #resize() {
    const { clientWidth, clientHeight } = this.canvas;
    if (clientWidth === 0 || clientHeight === 0) return;
    const pixelRatio = devicePixelRatio * (this.canvas.currentCSSZoom ?? 1);
    Object.assign(this.#camera, { width: clientWidth, height: clientHeight, pixelRatio });
    this.canvas.width = Math.round(clientWidth * pixelRatio);
    this.canvas.height = Math.round(clientHeight * pixelRatio);
    if (this.#isFitted) this.fitSite();
    this.#draw();
  }

  #scheduleDraw() {
    if (this.#isDrawScheduled) return;
    this.#isDrawScheduled = true;
    requestAnimationFrame(() => {
      this.#isDrawScheduled = false;
      this.#draw();
    });
  }

  #draw() {
    if (state.overview === null) return;
    const { context } = this;
    const camera = this.#camera;
    const layout = new LabelLayout(camera);
    context.setTransform(camera.pixelRatio, 0, 0, camera.pixelRatio, 0, 0);
    context.save();
    this.backdrop.draw(context, camera, this.#contentKey);
    this.regionLayer.drawLabels(context, camera, layout);
    for (const { x_m, y_m } of state.incidents) {
      const corner = [camera.toScreenX(x_m), camera.toScreenY(y_m)].map((px) => px - DOT_RADIUS_PX);
      layout.reserveBox([...corner, 2 * DOT_RADIUS_PX, 2 * DOT_RADIUS_PX]);
    }
    updateChildren(this.markers, this.#renderMarkers(layout));
    this.placeLayer.draw(context, camera, layout);
    drawOverlays(context, camera);
    context.restore();
    this.canvas.dataset.drawn = "";
  }

  /** Add to `usedPoints`, and return, the point nearest to (x, y) whose label covers no other. */
  #reserveEdgePoint(x, y, usedPoints) {
    const { width, height } = this.#camera;
    const clamp = (value, limit) =>
      Math.min(limit - MARKER_MARGIN_PX, Math.max(MARKER_MARGIN_PX, value));
    const listSteps = (start, step, limit) =>
      Array.from({ length: Math.ceil(limit / step) }, (_, index) => (start % step) + index * step)
        .filter((value) => value >= LABEL_HEIGHT_PX && value <= limit - LABEL_HEIGHT_PX)
        .sort((first, second) => Math.abs(first - start) - Math.abs(second - start));
    const nearest = [clamp(x, width), clamp(y, height)];
    const tops = listSteps(nearest[1], LABEL_HEIGHT_PX, height);
    const getLabelLeft = (left) => left - (left > width / 2 ? OFF_VIEW_WIDTH_PX : 0);
    const isFree = ([left, top]) =>
      usedPoints.every(
        ([usedLeft, usedTop]) =>
          Math.abs(top - usedTop) > LABEL_HEIGHT_PX - 1 ||
          Math.abs(getLabelLeft(left) - getLabelLeft(usedLeft)) > OFF_VIEW_WIDTH_PX - 1,
      );
    const points = listSteps(nearest[0], OFF_VIEW_WIDTH_PX, width).flatMap((left) =>
      tops.map((top) => [left, top]),
    );
    usedPoints.push(points.find(isFree) ?? nearest);
    return usedPoints.at(-1);
  }

  /** Return the classes of the free corner of (x, y) that best leaves the named detector visible. */
  #reserveLabelCorner(incident, x, y, layout) {
    const detectorIndex = this.detectorLayer.indexes.get(incident.nearest_detector);
    const isDetectorEast = state.site.detector_x_m[detectorIndex] > incident.x_m;
    const width = LABEL_BASE_PX + LABEL_CHARACTER_PX * incident.incident.length;
    const getBox = ({ flipped, below }) => [
      flipped ? x - DOT_RADIUS_PX - 1 - width : x + DOT_RADIUS_PX + 1,
      below ? y + DOT_RADIUS_PX - 1 : y - DOT_RADIUS_PX + 1 - LABEL_HEIGHT_PX,
      width,
      LABEL_HEIGHT_PX,
    ];
    const corners = [isDetectorEast, !isDetectorEast]
      .flatMap((flipped) => [false, true].map((below) => ({ flipped, below })))
      .filter((corner) => layout.isInView(getBox(corner)));
    const corner = corners.find((item) => layout.isFree(getBox(item))) ?? corners[0] ?? {};
    layout.reserveBox(getBox(corner));
    return corner;
  }

  /**
   * An incident in the queue that is out of view stays at the map's edge, so it is never hidden.
   * Of those in view, the open one and the `listedIncidentCount` most dangerous ones get a label.
   */
  #renderMarkers(layout) {
    const camera = this.#camera;
    const { incidents, listedIncidentCount, route } = state;
    const edgePoints = [];
    let inViewCount = 0;
    return incidents.map((incident, rank) => {
      const [x, y] = [camera.toScreenX(incident.x_m), camera.toScreenY(incident.y_m)];
      const outside = x < 0 || y < 0 || x > camera.width || y > camera.height;
      const labelRank = outside ? rank : inViewCount++;
      if (labelRank >= listedIncidentCount && incident.incident !== route.id)
        return !outside && this.#renderDot(incident, x, y);
      this.#dots.delete(incident); // `updateChildren` adds the label to the dot's element.
      const [left, top] = outside ? this.#reserveEdgePoint(x, y, edgePoints) : [x, y];
      const { tone, icon } = describeIncidentStatus(incident);
      const flags = {
        pulse: incident.needs_attention && rank < MAX_PULSE_COUNT,
        outside,
        ...(outside
          ? { flipped: left > camera.width / 2 }
          : this.#reserveLabelCorner(incident, x, y, layout)),
      };
      const classes = [tone, ...Object.keys(flags).filter((name) => flags[name])];
      return html.a(
        getMarkerAttributes(incident, classes, left, top, incidents.length - rank),
        html.span(renderIcon(icon), incident.incident, outside && " (off view)"),
      );
    });
  }

  /** A marker without a label. It is built again only if the incident or its position changes. */
  #renderDot(incident, x, y) {
    const { tone } = describeIncidentStatus(incident);
    const key = [tone, x, y].join();
    if (this.#dots.get(incident)?.key !== key) {
      const attributes = getMarkerAttributes(incident, [tone], x, y, 0);
      this.#dots.set(incident, { key, element: html.a({ ...attributes, title: incident.incident }) });
    }
    return this.#dots.get(incident).element;
  }
}

function getMarkerAttributes(incident, classes, left, top, zIndex) {
  return {
    "data-key": incident.incident,
    href: `#/incident/${incident.incident}`,
    ...getLocateAttributes(incident),
    class: ["marker", ...classes].join(" "),
    style: `left: ${left}px; top: ${top}px; z-index: ${zIndex}`,
  };
}
