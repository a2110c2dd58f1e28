export type { Broadcast } from "./broadcast.ts";
export { Client } from "./client.ts";
export type { ClientEvents, ClientOptions, Endpoint, ReadOptions } from "./client.ts";
export { findNearestUrl } from "./discovery/nearest-url.ts";
export type { NearestUrlOptions } from "./discovery/nearest-url.ts";
export type {
  ClaimedQueue,
  EditQueue,
  EditStore,
  ExportedEdits,
  QueueMetadata,
  QueueName,
  RestoredEdits,
} from "./edit-store.ts";
export { BivaneError, hasErrorCode } from "./errors.ts";
export type { CopyOptions, VersionOptions, VersionSelector } from "./history.ts";
export { IndexedDbEditStore } from "./indexeddb-store.ts";
export type { ChangeOptions, ListOptions } from "./listing.ts";
export type { Ack, PendingEdit } from "./outbox.ts";
export type {
  Change,
  ChangePage,
  DocumentList,
  Edit,
  ListedDocument,
  Location,
  Opened,
  Page,
  Presence,
  Replica,
  Snapshot,
} from "./protocol.ts";
export type { Version, VersionPage } from "./protocol.ts";
export type { CreateOptions, RequestOptions, ResidencyOption } from "./requests.ts";
export type { SessionEvents, SessionOptions } from "./session-types.ts";
export type { Session } from "./session.ts";
export type { Site } from "./sites.ts";
export type { SessionState } from "./state.ts";
export type { TokenSource } from "./token.ts";
export { MAX_BROADCAST_BYTES, MAX_EDIT_BYTES, MAX_PRESENCE_BYTES } from "./validation.ts";
