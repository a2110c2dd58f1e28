// Command driver runs Yjs updates through a document's owners for the property tests. It reads a JSON array of
// scenarios from standard input, and writes an array with the outcomes of each one's steps.
package main

import (
	"encoding/json"
	"log"
	"os"
	"strconv"

	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/document/documenttest"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/serving/service"
)

// step appends or parks an update. Its index is the subject, which identifies the update in an outcome.
type step struct {
	Update      []byte `json:"update"`
	Parks       bool   `json:"parks"`
	IsFinalized bool   `json:"isFinalized"`
	// If it is set, the first attempt meets a failover that keeps this many of its log entries.
	KeptCount *int `json:"keptCount"`
	// These follow the update.
	Compacts    bool `json:"compacts"`
	Checkpoints bool `json:"checkpoints"`
	Restores    bool `json:"restores"`
}

type outcome struct {
	IsRefused bool `json:"isRefused"`
	// Appended has the steps whose updates became edits, in order, and Parked those that are parked now.
	Appended []int `json:"appended"`
	Parked   []int `json:"parked"`
}

func main() {
	var scenarios [][]step
	requireSuccess(json.NewDecoder(os.Stdin).Decode(&scenarios))
	outcomes := make([][]outcome, len(scenarios))
	for index, steps := range scenarios {
		run := scenarioRun{group: documenttest.NewGroup(), content: yjs.Document{KeepsDeleted: true}}
		for stepIndex, next := range steps {
			outcomes[index] = append(outcomes[index], run.runStep(strconv.Itoa(stepIndex), next))
		}
	}
	requireSuccess(json.NewEncoder(os.Stdout).Encode(outcomes))
}

type scenarioRun struct {
	group   *documenttest.Group
	content yjs.Document
	seq     uint64
}

func (r *scenarioRun) runStep(subject string, next step) outcome {
	if next.IsFinalized {
		r.group.Env.ClusterVersion.Finalize()
	}
	request := service.NewParkingAppend(subject, next.Update, nil)
	if !next.Parks {
		request.Parking = nil
	}
	if next.KeptCount != nil {
		r.group.Split.Append(request, func(*wire.Response) {})
		r.group.ReplaceOwner(*next.KeptCount)
	}
	failure := r.group.Append(request).Error
	result := outcome{IsRefused: failure.GetCode() == wire.ErrorCode_ERROR_CODE_MISSING_YJS_DEPENDENCY, Appended: []int{}, Parked: []int{}}
	if !result.IsRefused {
		requireAccepted(failure)
	}
	for _, edit := range r.group.ListEdits(r.seq) {
		r.content.Apply(yjs.ParseValidUpdate(edit.Data))
		r.seq, result.Appended = edit.Seq, append(result.Appended, parseStepIndex(edit.Subject))
	}
	if next.Compacts {
		requireAccepted(r.group.WriteSnapshot(r.createSnapshot()).Error)
	}
	if next.Checkpoints {
		r.group.Checkpoint()
	}
	if next.Restores && next.IsFinalized && r.seq > 0 {
		r.restoreBackup()
	}
	for _, parked := range r.group.ListParked() {
		result.Parked = append(result.Parked, parseStepIndex(parked.Subject))
	}
	return result
}

func (r *scenarioRun) createSnapshot() *wire.Snapshot {
	return &wire.Snapshot{Seq: r.seq, Data: r.content.EncodeDifference(nil)}
}

func (r *scenarioRun) restoreBackup() {
	part := &wire.DocumentPart{Snapshot: r.createSnapshot(), Flags: wire.FlagYjs, ParkedUpdates: r.group.ListParked()}
	r.group = documenttest.NewGroup()
	r.group.Env.ClusterVersion.Finalize()
	requireAccepted(r.group.Submit(func(split *document.Split, reply func(*wire.Response)) {
		split.Restore(&wire.Restore{PartCount: 1, Part: part}, reply)
	}).Error)
}

func parseStepIndex(subject string) int {
	index, err := strconv.Atoi(subject)
	requireSuccess(err)
	return index
}

func requireAccepted(failure *wire.Error) {
	if failure != nil {
		log.Fatal(failure)
	}
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
