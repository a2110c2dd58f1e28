package check

import (
	"maps"
	"slices"

	"github.com/bivane/fabric/test/audit/history"
)

const (
	clientWindow = 256
	// A window whose edits all came with known_seq keeps trimmedClientWindow receipts, once other such
	// windows have grown by trimEditCount edits since its last one.
	trimmedClientWindow, trimEditCount = 4, 32_768
)

// windowTrim allows a window to lack the receipts up to clientSeq, from the document's edit at seq on.
type windowTrim struct{ clientSeq, seq uint64 }

// windowState is the smallest window that a client may have after its last edit.
type windowState struct {
	clientSeq    uint64
	receiptCount int
	// growthCount is the growth of all windows up to that edit.
	growthCount        int
	hasOmittedKnownSeq bool
}

// listWindowTrims replays the log, and returns the trims that docs/reference/requests.md allows for each client_id.
func (d *document) listWindowTrims() map[string][]windowTrim {
	trims, windows := map[string][]windowTrim{}, map[string]windowState{}
	var growthSeqs []uint64
	trimWindow := func(clientID string) windowState {
		window := windows[clientID]
		index := window.growthCount + trimEditCount - 1
		if index < len(growthSeqs) && !window.hasOmittedKnownSeq && window.receiptCount > trimmedClientWindow {
			trims[clientID] = append(trims[clientID], windowTrim{window.clientSeq - trimmedClientWindow, growthSeqs[index]})
			window.receiptCount = trimmedClientWindow
		}
		return window
	}
	for _, seq := range slices.Sorted(maps.Keys(d.log)) {
		key := d.log[seq].editKey
		if key.clientID == "" {
			continue
		}
		window := trimWindow(key.clientID)
		// An edit without an attempt is a gateway's, which sends known_seq.
		if attempts := d.attempts[key]; attempts != nil && !slices.ContainsFunc(attempts, func(attempt *history.Event) bool {
			return hasKnownSeq(attempt) && mayHaveEffect(attempt) && d.seqs.getBefore(attempt.Start) < seq
		}) {
			window.hasOmittedKnownSeq = true
		}
		if window.receiptCount >= trimmedClientWindow && window.receiptCount < clientWindow && !window.hasOmittedKnownSeq {
			growthSeqs = append(growthSeqs, seq)
		}
		window.clientSeq, window.receiptCount, window.growthCount = key.clientSeq, min(window.receiptCount+1, clientWindow), len(growthSeqs)
		windows[key.clientID] = window
	}
	for clientID := range windows {
		trimWindow(clientID)
	}
	return trims
}

// mayBeTrimmed reports whether one of trims may have dropped the receipt of retry before its response.
func (d *document) mayBeTrimmed(retry *history.Event, trims []windowTrim) bool {
	return slices.ContainsFunc(trims, func(trim windowTrim) bool {
		attempts := d.attempts[d.log[trim.seq].editKey]
		wasSent := attempts == nil || slices.ContainsFunc(attempts, func(attempt *history.Event) bool { return attempt.Start <= retry.End })
		return wasSent && retry.ClientSeq <= trim.clientSeq
	})
}

// hasKnownSeq reports whether the append came with a known_seq, which the libraries add by themselves.
func hasKnownSeq(attempt *history.Event) bool {
	return attempt.KnownSeq > 0 || attempt.Protocol == history.GoLibrary || attempt.Protocol == history.TypeScriptLibrary
}
