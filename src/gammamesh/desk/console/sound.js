// Alarm tones. A looping buffer keeps playing in a background tab, where timers are throttled.

const SAMPLE_RATE = 22_050;
const TONE_DURATION_S = 0.18;
const PATTERNS = {
  escalated: { periodS: 1.1, frequenciesHz: [1320, 990, 1320, 990, 1320, 990] },
  outage: { periodS: 3, frequenciesHz: [523, 523, 523] },
  alarm: { periodS: 1.6, frequenciesHz: [880, 660, 880, 660] },
  disconnected: { periodS: 5, frequenciesHz: [392, 294] },
};

let context = null;
let playing = null;

/** Browsers allow sound only after a click or key press; call this from each. */
export function enableSound(handleStateChange) {
  context ??= new AudioContext();
  context.onstatechange = handleStateChange;
  context.resume();
}

export const isSoundEnabled = () => context?.state === "running";

/** Loop the pattern `name`, or stop if it is null. */
export function setSound(name) {
  const audibleName = isSoundEnabled() ? name : null;
  if ((playing?.name ?? null) === audibleName) return;
  playing?.source.stop();
  playing = null;
  if (audibleName === null) return;
  const source = new AudioBufferSourceNode(context, {
    buffer: synthesize(PATTERNS[name]),
    loop: true,
  });
  source.connect(context.destination);
  source.start();
  playing = { name, source };
}

function synthesize({ periodS, frequenciesHz }) {
  const buffer = new AudioBuffer({ length: periodS * SAMPLE_RATE, sampleRate: SAMPLE_RATE });
  const samples = buffer.getChannelData(0);
  const toneLength = Math.floor(TONE_DURATION_S * SAMPLE_RATE);
  frequenciesHz.forEach((frequencyHz, toneIndex) => {
    for (let index = 0; index < toneLength; index++) {
      const envelope = Math.min(1, 6 * Math.sin((Math.PI * index) / toneLength));
      const phase = (2 * Math.PI * frequencyHz * index) / SAMPLE_RATE;
      samples[toneIndex * toneLength + index] = 0.4 * envelope * Math.sin(phase);
    }
  });
  return buffer;
}
