type Listener<Value> = (value: Value) => void;

/** A typed event source. `Events` maps each event name to the type of its value. */
export class Emitter<Events> {
  private readonly listeners: { [Name in keyof Events]?: Set<Listener<Events[Name]>> } = {};
  private readonly deliveries: (() => void)[] = [];

  /** Calls `listener` for each event `name`, until the returned function is called. */
  on<Name extends keyof Events>(name: Name, listener: Listener<Events[Name]>): () => void {
    (this.listeners[name] ??= new Set()).add(listener);
    return () => this.off(name, listener);
  }

  /** Removes a `listener` that `on` has added. */
  off<Name extends keyof Events>(name: Name, listener: Listener<Events[Name]>): void {
    this.listeners[name]?.delete(listener);
  }

  /** An event that a listener causes is delivered after the current one has reached all listeners. */
  protected emit<Name extends keyof Events>(name: Name, value: Events[Name]): void {
    const isNested = this.deliveries.length > 0;
    for (const listener of this.listeners[name] ?? []) this.deliveries.push(() => listener(value));
    if (isNested) return;
    for (const deliver of this.deliveries) callIsolated(deliver);
    this.deliveries.length = 0;
  }
}

/** Calls `callback`. Its exception is reported as uncaught, and never interrupts the caller. */
export function callIsolated(callback: () => void): void {
  try {
    callback();
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}
