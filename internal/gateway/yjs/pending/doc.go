// Package pending keeps the updates that y-websocket clients have left behind, until their documents have them.
//
// The protocol has no acks, so a client that closes its tab cannot know whether its last updates are stored. A
// connection that ends with such updates adds them to the node's Queue as one Entry. The queue is in the node's
// store, so a restart reopens it, and it has no timeout and evicts nothing. A node in another failure domain queues a copy.
// An entry leaves it in one of three ways:
//
//   - The document has all of its updates.
//   - The rest of them lacks a dependency, and is parked in the document.
//   - The document is deleted or lost, or refuses the updates for good.
//
// Adding an entry needs nothing of the document. Releasing one needs its yjs.Outline, and the decoded content only
// if the document is full. An entry is never rewritten: each attempt subtracts what the document has already, so it
// may be interrupted and repeated at any point.
package pending
