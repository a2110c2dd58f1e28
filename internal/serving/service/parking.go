package service

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/bivane/fabric/internal/format/wire"
)

// Limits of one document's parked updates. A further one gets DOCUMENT_TOO_LARGE.
const (
	MaxParkedBytes = MaxEditBytes
	MaxParkedCount = 256
)

// NewParkingAppend returns the append that hands a document a Yjs update of subject, whose client has left. The owner
// appends the update if the document has its dependencies and the elements of requiredStateVector, which may be empty.
// Otherwise it parks the update until then. The caller adds any other flags, and must not send it before the cluster
// version is finalized.
//
// The client ID follows from subject and update, so the append has one effect however many nodes repeat it.
func NewParkingAppend(subject string, update, requiredStateVector []byte) *wire.Append {
	subjectHash, updateHash := sha256.Sum256([]byte(subject)), sha256.Sum256(update)
	hash := sha256.Sum256(append(subjectHash[:], updateHash[:]...))
	return &wire.Append{
		ClientId: "parked-" + hex.EncodeToString(hash[:16]), FirstClientSeq: 1, Subject: subject, Edits: [][]byte{update},
		Flags: wire.FlagYjs, Parking: &wire.Parking{RequiredStateVector: requiredStateVector},
	}
}
