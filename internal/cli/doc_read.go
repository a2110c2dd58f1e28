package cli

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

// The JSON forms are those of the HTTP API.
type (
	editJSON struct {
		Seq       uint64 `json:"seq"`
		ClientID  string `json:"client_id"`
		ClientSeq uint64 `json:"client_seq"`
		Subject   string `json:"subject,omitempty"`
		Time      string `json:"time,omitempty"`
		Data      string `json:"data"`
	}
	snapshotJSON struct {
		Seq  uint64 `json:"seq"`
		Data string `json:"data"`
	}
	pageJSON struct {
		Seq       uint64        `json:"seq"`
		Epoch     uint64        `json:"epoch"`
		Owner     string        `json:"owner"`
		HistoryID uint64        `json:"history_id"`
		Snapshot  *snapshotJSON `json:"snapshot"`
		Edits     []editJSON    `json:"edits"`
		More      bool          `json:"more"`
	}
)

// addPage continues p with page.
func (p *pageJSON) addPage(page *client.Page) {
	p.Seq, p.Epoch, p.Owner = page.Seq, page.Epoch, page.Owner
	p.HistoryID = page.HistoryId
	if page.Snapshot != nil {
		p.Snapshot = &snapshotJSON{page.Snapshot.Seq, base64.StdEncoding.EncodeToString(page.Snapshot.Data)}
		p.Edits = []editJSON{}
	}
	for _, edit := range page.Edits {
		p.Edits = append(p.Edits, editJSON{
			edit.Seq, edit.ClientId, edit.ClientSeq, edit.Subject, protocol.FormatTime(edit.TimeMs), base64.StdEncoding.EncodeToString(edit.Data),
		})
	}
}

var errRawWithJSON = errors.New("--raw and --json exclude each other")

type readFlags struct {
	after, limit, historyID uint64
	raw                     bool
	atTime                  string
	// hasPrinted is set after the first page.
	hasPrinted bool
}

func newDocReadCommand(shared *docFlags) *cobra.Command {
	flags := &readFlags{}
	command := shared.newCommand("read ID", "Print a document's snapshot and edits", cobra.ExactArgs(1), flags.readDocument)
	command.Flags().Uint64Var(&flags.limit, "limit", 0, "print at most this many edits (default all)")
	command.Flags().Uint64("at-seq", 0, "print the document as it was at this seq")
	command.Flags().StringVar(&flags.atTime, "at-time", "", "print the document as it was at this RFC 3339 time")
	refuseEmptyFlags(command.Flags(), "at-time")
	command.MarkFlagsMutuallyExclusive("at-seq", "at-time")
	flags.addTo(command)
	return command
}

func newDocTailCommand(shared *docFlags) *cobra.Command {
	flags := &readFlags{}
	command := shared.newCommand("tail ID", "Print a document's edits, and then new ones until interrupted",
		cobra.ExactArgs(1), flags.tailDocument)
	flags.addTo(command)
	return command
}

func (f *readFlags) addTo(command *cobra.Command) {
	command.Flags().Uint64Var(&f.after, "after", 0, "start after this seq")
	addHistoryFlag(command, &f.historyID)
	command.Flags().BoolVar(&f.raw, "raw", false, "print only the bytes, concatenated and unescaped")
}

func (f *readFlags) readDocument(c *docCall) error {
	if f.raw && c.json {
		return errRawWithJSON
	}
	remainingCount, endSeq := f.limit, uint64(math.MaxUint64)
	if !c.command.Flags().Changed("limit") {
		remainingCount = math.MaxUint64
	}
	all, options := pageJSON{Edits: []editJSON{}}, client.ReadOptions{AtSeq: c.getAtSeq()}
	if f.atTime != "" {
		var err error
		if options.AtTime, err = parseTimeFlag("at-time", f.atTime); err != nil {
			return err
		}
	}
	for after, historyID, isFinished := f.after, f.historyID, false; !isFinished; {
		options.After, options.HistoryID, options.Limit = after, historyID, new(uint32(min(remainingCount, math.MaxInt32)))
		page, err := c.readPage(options)
		if err != nil {
			return err
		}
		after, endSeq = page.GetEndSeq(after), min(endSeq, page.Seq)
		remainingCount -= uint64(len(page.Edits))
		isFinished = after >= endSeq || remainingCount == 0
		historyID, all.More = page.HistoryId, after < page.Seq
		if c.json {
			all.addPage(page.Page)
		} else if err := f.printPage(c, page.Page); err != nil {
			return err
		}
	}
	if c.json {
		return printJSON(c.command.OutOrStdout(), all)
	}
	return nil
}

func (f *readFlags) tailDocument(c *docCall) error {
	if f.raw && c.json {
		return errRawWithJSON
	}
	ctx, stop := context.WithCancelCause(c.command.Context())
	defer stop(nil)
	opening, cancel := c.newStepContext()
	defer cancel()
	stopTimeout := context.AfterFunc(opening, func() { stop(opening.Err()) })
	_, err := c.client.Open(c.documentID, client.SessionOptions{
		ReadOnly: true, After: f.after, HistoryID: f.historyID, OnError: stop, OnOpen: func(client.Opened) { stopTimeout() },
		OnPage: func(page *client.Page) {
			if err := f.printPage(c, page); err != nil {
				stop(err)
			}
		},
	})
	if err != nil {
		return err
	}
	<-ctx.Done()
	if c.command.Context().Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

// printPage prints one line for each edit, or with --raw its bytes. Flush reports any write error.
func (f *readFlags) printPage(c *docCall, page *client.Page) error {
	output := bufio.NewWriter(c.command.OutOrStdout())
	if f.raw && f.hasPrinted && page.Snapshot != nil {
		return fmt.Errorf("a snapshot at seq %d has replaced edits that --raw has already printed; run the command again", page.Snapshot.Seq)
	}
	f.hasPrinted = true
	switch {
	case f.raw:
		_, _ = output.Write(page.Snapshot.GetData())
		for _, edit := range page.Edits {
			_, _ = output.Write(edit.Data)
		}
	case c.json:
		var converted pageJSON
		encoder := json.NewEncoder(output)
		converted.addPage(page)
		if converted.Snapshot != nil {
			_ = encoder.Encode(map[string]any{"snapshot": converted.Snapshot})
		}
		for _, edit := range converted.Edits {
			_ = encoder.Encode(edit)
		}
	default:
		if page.Snapshot != nil {
			fmt.Fprintf(output, "%d\tsnapshot\t%q\n", page.Snapshot.Seq, page.Snapshot.Data)
		}
		for _, edit := range page.Edits {
			fmt.Fprintf(output, "%d\t%q\t%q\n", edit.Seq, edit.ClientId, edit.Data)
		}
	}
	return output.Flush()
}
