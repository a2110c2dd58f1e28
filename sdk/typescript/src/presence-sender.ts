/** Separates the SetPresence messages of a session while its node is busy. */
const BUSY_INTERVAL_MS = 1000;

/** Holds a session's own presence. A busy node gets only the last state of each second. */
export class PresenceSender {
  data = new Uint8Array();
  private nextSendAt = 0;
  private timer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly send: (data: Uint8Array) => void,
    private readonly isNodeBusy: () => boolean,
  ) {}

  sendPresence(): void {
    this.stop();
    const delayMs = this.nextSendAt - performance.now();
    if (delayMs > 0 && this.isNodeBusy()) {
      this.timer = setTimeout(() => this.sendPresence(), delayMs);
      return;
    }
    this.nextSendAt = performance.now() + BUSY_INTERVAL_MS;
    this.send(this.data);
  }

  stop(): void {
    clearTimeout(this.timer);
  }
}
