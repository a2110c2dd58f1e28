package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

type appendFlags struct {
	file, clientID                    string
	lines                             bool
	clientSeq, expectedSeq, historyID uint64
}

func newDocAppendCommand(shared *docFlags) *cobra.Command {
	flags := &appendFlags{}
	command := shared.newCommand("append ID [DATA]",
		"Append DATA, a file or standard input as an edit", cobra.RangeArgs(1, 2), flags.appendEdits)
	command.Flags().StringVar(&flags.file, "file", "", "read the edit from this file")
	command.Flags().BoolVar(&flags.lines, "lines", false, "append each line, with its newline, as its own edit")
	command.Flags().StringVar(&flags.clientID, "client-id", "", "author of the edit; with --client-seq the command is safe to repeat")
	command.Flags().Uint64Var(&flags.clientSeq, "client-seq", 1, "the author's number for the first edit")
	command.Flags().Uint64Var(&flags.expectedSeq, "expected-seq", 0, "append only if this is the document's last seq")
	addHistoryFlag(command, &flags.historyID)
	shared.addResidencyFlag(command)
	refuseEmptyFlags(command.Flags(), "file", "client-id")
	command.MarkFlagsRequiredTogether("client-id", "client-seq")
	command.MarkFlagsMutuallyExclusive("lines", "expected-seq")
	return command
}

// openInput returns the argument after the document ID, the content of file, or standard input.
func (c *docCall) openInput(file string) (io.ReadCloser, error) {
	switch {
	case len(c.arguments) > 0 && file != "":
		return nil, errors.New("the argument DATA and --file exclude each other")
	case len(c.arguments) > 0:
		return io.NopCloser(bytes.NewBufferString(c.arguments[0])), nil
	case file != "":
		return os.Open(file)
	default:
		return c.openStandardInput(), nil
	}
}

// openStandardInput returns a reader that a signal interrupts, which os.Stdin is not.
func (c *docCall) openStandardInput() io.ReadCloser {
	reader, writer := io.Pipe()
	go func() {
		_, err := io.Copy(writer, c.command.InOrStdin())
		writer.CloseWithError(err)
	}()
	ctx := c.command.Context()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	return reader
}

func readBoundedInput(input io.Reader, limit int64, code string) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(input, limit+1))
	if int64(len(data)) > limit {
		return nil, protocol.NewError(code, "the input exceeds the limit of %d bytes (%d MiB)", limit, limit>>20)
	}
	return data, err
}

func (f *appendFlags) appendEdits(c *docCall) error {
	if f.clientSeq == 0 {
		return errors.New("--client-seq counts from 1")
	}
	input, err := c.openInput(f.file)
	if err != nil {
		return err
	}
	defer input.Close()
	options := client.SessionOptions{ClientID: f.clientID, NextClientSeq: f.clientSeq, HistoryID: f.historyID, SkipHistory: true, Residency: c.residency}
	if f.clientSeq == 1 {
		options.NextClientSeq = 0 // This starts the client ID instead of continuing it.
	}
	if err := f.checkFirstEdit(c); err != nil {
		return err
	}
	if f.lines {
		return c.appendLines(input, options)
	}
	data, err := readBoundedInput(input, protocol.MaxEditBytes, protocol.CodeEditTooLarge)
	if err != nil {
		return err
	}
	session, err := c.client.Open(c.documentID, options)
	if err != nil {
		return err
	}
	ctx, cancel := c.newStepContext()
	defer cancel()
	var ack client.Ack
	if c.command.Flags().Changed("expected-seq") {
		ack, err = session.AppendIf(ctx, f.expectedSeq, data)
	} else {
		ack, err = session.Append(ctx, data)
	}
	if err != nil {
		return err
	}
	result := map[string]any{
		"seq": ack.Seq, "epoch": ack.Epoch, "owner": ack.Owner, "stored_at": ack.StoredAt, "history_id": ack.HistoryID,
		"hops": ack.ForwardCount, "lookup_hops": ack.LookupHops, "redirects": ack.RedirectCount,
	}
	return c.printResult(result, "seq %d, epoch %d, owner %s, stored at %s",
		ack.Seq, ack.Epoch, ack.Owner, strings.Join(ack.StoredAt, " and "))
}

// checkFirstEdit refuses an edit that cannot start a document if that is missing, because a session would create it.
func (f *appendFlags) checkFirstEdit(c *docCall) error {
	if f.clientSeq == 1 && f.expectedSeq == 0 {
		return nil
	}
	_, err := c.readPage(client.ReadOptions{HistoryID: f.historyID, Limit: new(uint32(0))})
	switch {
	case client.GetErrorCode(err) != protocol.CodeNotFound:
		return err
	case f.clientSeq > 1:
		return protocol.NewError(protocol.CodeClientSeqGap, "--client-seq is %d, and the document does not exist", f.clientSeq)
	default:
		return protocol.NewError(protocol.CodeExpectedSeqMismatch, "--expected-seq is %d, and the document does not exist", f.expectedSeq)
	}
}

func (c *docCall) readPage(options client.ReadOptions) (client.ReadResult, error) {
	ctx, cancel := c.newStepContext()
	defer cancel()
	return c.client.Read(ctx, c.documentID, options)
}

// reportSnapshot reads the document, because an outdated snapshot succeeds too, and changes nothing.
func (c *docCall) reportSnapshot(historyID, seq uint64) error {
	page, err := c.readPage(client.ReadOptions{After: seq, HistoryID: historyID, Limit: new(uint32(1))})
	switch {
	case err != nil:
		return fmt.Errorf("the snapshot was accepted, but whether a later one supersedes it is unknown: %w", err)
	case page.Snapshot != nil:
		return c.printResult(map[string]any{"seq": seq, "superseded_by": page.Snapshot.Seq},
			"not kept: the document has a later snapshot, at seq %d", page.Snapshot.Seq)
	default:
		return c.printResult(map[string]any{"seq": seq}, "replaced the edits up to seq %d", seq)
	}
}

func newDocSnapshotCommand(shared *docFlags) *cobra.Command {
	var file string
	var seq, historyID uint64
	var allowsEmpty bool
	summary := "Replace the edits up to --seq with DATA, a file or standard input"
	command := shared.newCommand("snapshot ID [DATA]", summary, cobra.RangeArgs(1, 2), func(c *docCall) error {
		input, err := c.openInput(file)
		if err != nil {
			return err
		}
		defer input.Close()
		data, err := readBoundedInput(input, protocol.MaxDocumentBytes, protocol.CodeDocumentTooLarge)
		if err != nil {
			return err
		}
		if len(data) == 0 && !allowsEmpty {
			return fmt.Errorf("the snapshot is empty and would erase the edits up to seq %d; to do that, use --allow-empty", seq)
		}
		ctx, cancel := c.newStepContext()
		defer cancel()
		if err := c.client.WriteSnapshotIf(ctx, c.documentID, historyID, seq, data); err != nil {
			return err
		}
		return c.reportSnapshot(historyID, seq)
	})
	command.Flags().StringVar(&file, "file", "", "read the snapshot from this file")
	command.Flags().Uint64Var(&seq, "seq", 0, "the last seq that the snapshot contains")
	command.Flags().BoolVar(&allowsEmpty, "allow-empty", false, "accept a snapshot without content")
	addHistoryFlag(command, &historyID)
	refuseEmptyFlags(command.Flags(), "file")
	cobra.CheckErr(command.MarkFlagRequired("seq"))
	return command
}
