package compaction

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/serving/service"
)

// restoreClientIDPrefix lets an application recognize a restore in a list of edits.
const restoreClientIDPrefix = "restore-"

// checkRestore admits one restore for each value of the document's counter, because two would each insert the deleted content.
//
// loaded shows a restore that has finished. Concurrent ones append under one client ID, whose window at the
// owner accepts only the first. The others then load the document again.
func (a *updateAttempt) checkRestore(target httpapi.Target, loaded *loadedDocument, update *yjs.Update) *protocol.Error {
	if target.RestoreCounterClient == nil {
		return nil
	}
	client := *target.RestoreCounterClient
	restoreCount := update.GetEndClocks()[client]
	if loaded.Content.StateVector()[client] >= restoreCount && !loaded.Content.Subtract(update).IsEmpty() {
		return protocol.NewError(protocol.CodeYjsIDConflict, "the document has another update with restore number %d at seq %d", restoreCount, loaded.Seq)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %d", loaded.historyID, client, restoreCount))
	suffix := base32.StdEncoding.EncodeToString(digest[:])
	if a.restoreClientID != "" {
		suffix = rand.Text() // The derived ID has an edit, and a snapshot has replaced the counter since.
	}
	a.restoreClientID = service.MakeRequestClientID(restoreClientIDPrefix + suffix)
	return nil
}
