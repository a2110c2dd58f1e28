// Command driver exposes package yjs to the differential tests. It reads a JSON array of scenarios
// from standard input and writes an array of results.
package main

import (
	"cmp"
	"encoding/json"
	"log"
	"os"
	"slices"

	"github.com/bivane/fabric/internal/format/yjs"
)

const splitBytes = 1000

type scenario struct {
	Updates     [][]byte `json:"updates"`
	StateVector []byte   `json:"stateVector"`
	// BatchSize updates are applied between compactions, and merged into one.
	BatchSize    int  `json:"batchSize"`
	KeepsDeleted bool `json:"keepsDeleted"`
	PartBytes    int  `json:"partBytes"`
}

type result struct {
	IsValid bool `json:"isValid"`
	// HasDependencies has the answer for each update on its arrival.
	HasDependencies []bool `json:"hasDependencies"`
	// Accepted has what a room stores of each update as a sync step 2: no incomplete change, and no deleted content.
	Accepted [][]byte `json:"accepted"`
	// Each list of updates is equivalent to the scenario's.
	Added  [][]byte `json:"added"`
	Merged [][]byte `json:"merged"`
	Parts  [][]byte `json:"parts"`

	Compacted   []byte `json:"compacted"`
	StateVector []byte `json:"stateVector"`
	Difference  []byte `json:"difference"`
	// MissingParts divide Compacted for a receiver with the scenario's state vector.
	MissingParts [][]byte `json:"missingParts"`
}

func main() {
	var scenarios []scenario
	if err := json.NewDecoder(os.Stdin).Decode(&scenarios); err != nil {
		log.Fatal(err)
	}
	results := make([]result, len(scenarios))
	for index, next := range scenarios {
		results[index] = runScenario(next)
	}
	if err := json.NewEncoder(os.Stdout).Encode(results); err != nil {
		log.Fatal(err)
	}
}

func runScenario(input scenario) (output result) {
	document := yjs.Document{KeepsDeleted: input.KeepsDeleted}
	for batch := range slices.Chunk(input.Updates, input.BatchSize) {
		requireValue(document.Compact())
		for _, data := range batch {
			update, err := yjs.ParseUpdate(data)
			if err != nil {
				return result{}
			}
			extension, hasDependencies := document.ExtendVector(nil, update)
			complete, _ := document.SplitIncomplete(document.Subtract(update), extension)
			output.Accepted = append(output.Accepted, complete.OmitDeletedContent().Encode())
			output.HasDependencies = append(output.HasDependencies, hasDependencies)
			output.Added = append(output.Added, document.Apply(update).Encode())
		}
		output.Merged = append(output.Merged, yjs.MergeValidUpdates(batch))
	}
	output.IsValid, output.StateVector = true, document.StateVector().Encode()
	vector := requireValue(yjs.ParseStateVector(input.StateVector))
	output.Difference = document.EncodeDifference(vector)
	output.Compacted = requireValue(document.Compact())
	compacted, partBytes := requireValue(yjs.ParseUpdate(output.Compacted)), cmp.Or(input.PartBytes, splitBytes)
	output.Parts, output.MissingParts = listParts(compacted.Divide(nil), partBytes), listParts(compacted.Divide(vector), partBytes)
	return output
}

func listParts(pieces yjs.Pieces, partBytes int) [][]byte {
	parts := [][]byte{}
	for !pieces.IsEmpty() {
		var part []byte
		part, pieces = pieces.CutPart(partBytes)
		parts = append(parts, part)
	}
	return parts
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
