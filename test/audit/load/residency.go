package load

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

func (w *workload) generateResidentID(role string) string {
	return w.prefix + history.ResidentInfix + w.generateName(role)
}

func (w *workload) generateAuthor(document string) uint64 {
	if history.IsResident(document) {
		return w.nextID.Add(1) | history.ResidentAuthorBit
	}
	return w.nextID.Add(1)
}

func markResidentData(document string, data []byte) []byte {
	if history.IsResident(document) {
		return append(data, history.ResidentMarker...)
	}
	return data
}

// addLabel is for each request that may create a resident document.
func (w *workload) addLabel(request operation) operation {
	if history.IsResident(request.Document) {
		request.Label = w.ResidencyLabel
	}
	return request
}

func (w *workload) createResidentDocument() {
	document := w.generateResidentID("new")
	if w.drawBoolean(0.5) {
		w.callUntilDefinite(w.addLabel(newOperation(history.Create, document)))
	}
	w.callUntilDefinite(w.addLabel(newAppend(document, w.generateName("creator"), 1)))
	w.callUntilDefinite(newOperation(history.Locate, document))
}

func (w *workload) appendWithOtherLabel() {
	edit := newAppend(w.selectHotDocument(), w.generateName("writer"), 1)
	if edit.Label, edit.HasOtherLabel = w.ResidencyLabel, true; history.IsResident(edit.Document) {
		edit.Label += "-other"
	}
	w.callUntilDefinite(edit)
}

// runDiskSearches searches during the faults too, because a node may keep content only for a while.
func (w *workload) runDiskSearches(ctx context.Context) {
	for w.sleepAround(ctx, time.Second) {
		if node := w.selectNode(); !slices.Contains(node.Labels, w.ResidencyLabel) {
			w.searchDisk(node)
		}
	}
}

func (w *workload) searchEveryDisk() {
	if w.ResidencyLabel != "" {
		for _, node := range w.Nodes {
			w.searchDisk(node)
		}
	}
}

// searchDisk looks for either half of the marker. A compressor keeps one of them whole, wherever in the marker a text starts.
func (w *workload) searchDisk(node Node) {
	if node.DataDirectory == "" {
		return
	}
	event, halves := history.Event{Kind: history.DiskSearch, Site: node.Site}, slices.Collect(slices.Chunk([]byte(history.ResidentMarker), len(history.ResidentMarker)/2))
	_ = filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // The node deletes files meanwhile.
		if event.HasResidentContent = bytes.Contains(content, halves[0]) || bytes.Contains(content, halves[1]); event.HasResidentContent {
			event.Path = []string{path}
			return filepath.SkipAll
		}
		return nil
	})
	w.recordEvent(event)
}
