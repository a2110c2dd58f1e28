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
  /** Why a YjsProvider cannot save its changes now. It keeps them, and tries again. */
  refusal?: BivaneError;
  /** Why the session has ended. Its code is "closed" if the application closed it. */
  error?: BivaneError;
}

/** An Emitter with a SessionState, whose changes are its "state" events. */
export abstract class StateEmitter<Events> extends Emitter<Events & { state: SessionState }> {
  private emittedState?: SessionState;
  private readonly waiters = new Set<() => void>();

  abstract get state(): SessionState;

  /** Resolves when state.isSynced is true. Rejects if the session ends first. */
  waitSynced(): Promise<void> {
    return this.waitUntil(() => this.state.isSynced);
  }

  /** Resolves when state.isSaved is true. Rejects if the session ends first. */
  waitSaved(): Promise<void> {
    return this.waitUntil(() => this.state.isSaved);
  }

  /** Emits the state if it has changed. */
  protected emitState(this: StateEmitter<unknown>): void {
    const { state, emittedState } = this;
    const names = Object.keys(state) as (keyof SessionState)[];
    this.emittedState = state;
    if (names.some((name) => state[name] !== emittedState?.[name])) this.emit("state", state);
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
