package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

// With --lines, input is read ahead by at most this much.
const (
	maxPendingLines     = 4096
	maxPendingLineBytes = 8 << 20
)

// lineAppender appends each line of its input as one edit.
type lineAppender struct {
	*docCall
	options client.SessionOptions
	input   *bufio.Reader
	// line is the first one that is neither submitted nor found in the document. It is empty after the last.
	line []byte
	// lineCount counts the lines before line.
	lineCount int
	// session is nil until there is a valid line, because it creates the document.
	session *client.Session
}

func (c *docCall) appendLines(input io.Reader, options client.SessionOptions) error {
	a := &lineAppender{docCall: c, options: options, input: bufio.NewReaderSize(input, protocol.MaxEditBytes+1)}
	err := a.readLine()
	if err == nil && len(a.line) > 0 && options.ClientID != "" {
		err = a.appendFirstLine()
	}
	if err == nil {
		err = a.submitLines()
	}
	acknowledgedCount := a.lineCount
	if a.session != nil {
		acknowledgedCount -= a.session.PendingCount()
	}
	if err != nil {
		return fmt.Errorf("after %d acknowledged lines: %w", acknowledgedCount, err)
	}
	return c.printResult(map[string]any{"edit_count": a.lineCount}, "appended %d edits", a.lineCount)
}

func (a *lineAppender) readLine() (err error) {
	a.line, err = a.input.ReadSlice('\n')
	switch {
	case len(a.line) > protocol.MaxEditBytes:
		return protocol.NewError(protocol.CodeEditTooLarge, "line %d exceeds the limit of %d bytes (%d MiB)",
			a.lineCount+1, protocol.MaxEditBytes, protocol.MaxEditBytes>>20)
	case errors.Is(err, io.EOF):
		return nil
	default:
		return err
	}
}

func (a *lineAppender) advanceLine() error {
	a.lineCount++
	return a.readLine()
}

// appendFirstLine finds out whether the command repeats lines that are older than the client's window.
func (a *lineAppender) appendFirstLine() error {
	session, err := a.client.Open(a.documentID, a.options)
	if err != nil {
		return err
	}
	ctx, cancel := a.newStepContext()
	defer cancel()
	_, err = session.Append(ctx, a.line)
	if failure, _ := errors.AsType[*client.Error](err); client.GetErrorCode(err) == protocol.CodeAlreadyApplied {
		return a.skipAppliedLines(failure.NextClientSeq)
	}
	if err != nil {
		return err
	}
	a.session = session
	return a.advanceLine()
}

// skipAppliedLines compares the lines before endClientSeq with the document's edits, because already_applied
// says nothing of their bytes.
func (a *lineAppender) skipAppliedLines(endClientSeq uint64) error {
	clientSeq := max(1, a.options.NextClientSeq)
	for after, hasMore := uint64(0), true; hasMore; {
		page, err := a.readPage(client.ReadOptions{After: after, HistoryID: a.options.HistoryID})
		if err != nil {
			return err
		}
		after, a.options.HistoryID = page.GetEndSeq(after), page.HistoryId
		hasMore = after < page.Seq
		for _, edit := range page.Edits {
			if edit.ClientId != a.options.ClientID || edit.ClientSeq != clientSeq {
				continue
			}
			if !bytes.Equal(edit.Data, a.line) {
				return protocol.NewError(protocol.CodeClientSeqReused, "client_seq %d was applied with other bytes than line %d", clientSeq, a.lineCount+1)
			}
			clientSeq++
			if err := a.advanceLine(); err != nil || len(a.line) == 0 || clientSeq == endClientSeq {
				a.options.NextClientSeq = clientSeq
				return err
			}
		}
	}
	return protocol.NewError(protocol.CodeAlreadyApplied, "each client_seq below %d is applied, but the document no longer has those edits to "+
		"compare with the input; if they are its lines, append the rest, from line %d, with --client-seq %d",
		endClientSeq, uint64(a.lineCount)+endClientSeq-clientSeq+1, endClientSeq)
}

// submitLines waits for the acks of the lines that it has submitted, also if a later line fails.
func (a *lineAppender) submitLines() (err error) {
	if a.session == nil && len(a.line) > 0 {
		a.session, err = a.client.Open(a.documentID, a.options)
	}
	if a.session == nil {
		return err
	}
	for pendingBytes := 0; len(a.line) > 0; {
		pendingBytes += len(a.line)
		if _, err = a.session.Submit(a.line); err == nil {
			err = a.advanceLine()
		}
		if err != nil {
			break
		}
		if a.lineCount%maxPendingLines == 0 || pendingBytes > maxPendingLineBytes {
			if err := a.flushSession(a.session); err != nil {
				return err
			}
			pendingBytes = 0
		}
	}
	return cmp.Or(a.flushSession(a.session), err)
}

// flushSession times out only if a whole step brings no ack.
func (c *docCall) flushSession(session *client.Session) error {
	for {
		pendingCount := session.PendingCount()
		ctx, cancel := c.newStepContext()
		err := session.Flush(ctx)
		cancel()
		if err == nil || session.PendingCount() == pendingCount {
			return err
		}
	}
}
