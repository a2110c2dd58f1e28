import { Emitter } from "./emitter.ts";
import type { BivaneError } from "./errors.ts";

/** What an editor shows to its user. */
export interface SessionState {
  /** The session is connected, and has every edit that was committed when it connected. */
  isSynced: boolean;
  /** Every submitted or restored edit is stored in two failure domains. */
  isSaved: boolean;
  /** The number of submitted or restored edits without an ack. */
  pendingCount: number;
  /** Why stored edits, or the changes of a YjsProvider, cannot be saved now. They are kept. */
  refusal?: BivaneError;
  /** Why the session has ended. Its code is "closed" if the application closed it. */
  error?: BivaneError;
}

/** Returns the state of several documents together. The first refusal and the first error count. */
export function mergeStates(states: SessionState[]): SessionState {
  return states.reduce(
    (merged, state) => ({
      isSynced: merged.isSynced && state.isSynced,
      isSaved: merged.isSaved && state.isSaved,
      pendingCount: merged.pendingCount + state.pendingCount,
      refusal: merged.refusal ?? state.refusal,
      error: merged.error ?? state.error,
    }),
    { isSynced: true, isSaved: true, pendingCount: 0 },
  );
}

/** A key that is absent equals one that is undefined. */
function isSameState<State extends SessionState>(first: State, second?: State): boolean {
  const names = Object.keys({ ...first, ...second }) as (keyof State)[];
  return names.every((name) => first[name] === second?.[name]);
}

/** An Emitter with a SessionState, whose changes are its "state" events. */
export abstract class StateEmitter<
  Events,
  State extends SessionState = SessionState,
> extends Emitter<Events & { state: State }> {
  private lastState?: State;
  private emittedState?: State;
  private readonly waiters = new Set<() => void>();

  /** The same object until the state changes. */
  get state(): State {
    const state = this.computeState();
    return isSameState(state, this.lastState) ? this.lastState! : (this.lastState = state);
  }

  /** With getState, this gives the arguments of React's useSyncExternalStore. */
  readonly subscribe = (listener: () => void): (() => void) => this.on("state", listener);
  readonly getState = (): State => this.state;

  /** Resolves when state.isSynced is true. Rejects if the session ends first. */
  waitSynced(): Promise<void> {
    return this.waitUntil(() => this.state.isSynced);
  }

  /** Resolves when state.isSaved is true. Rejects if the session ends first. */
  waitSaved(): Promise<void> {
    return this.waitUntil(() => this.state.isSaved);
  }

  protected abstract computeState(): State;

  /** Emits the state if it has changed. */
  protected emitState(this: StateEmitter<unknown, State>): void {
    const { state, emittedState } = this;
    this.emittedState = state;
    if (!isSameState(state, emittedState)) this.emit("state", state);
    for (const checkCondition of this.waiters) checkCondition();
  }

  /** Resolves when `condition` holds, now or in emitState. Rejects if the session ends first. */
  protected waitUntil(condition: () => boolean): Promise<void> {
    return new Promise((resolve, reject) => {
      const checkCondition = () => {
        const { error } = this.state;
        if (condition()) resolve();
        else if (error) reject(error);
        else return;
        this.waiters.delete(checkCondition);
      };
      this.waiters.add(checkCondition);
      checkCondition();
    });
  }
}
