package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/serving/service"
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
	claims := jwt.MapClaims{}
	_, _, _ = jwt.NewParser().ParseUnverified(a.getToken(a.command), claims)
	subject, _ := claims.GetSubject() // Anything but a JWT has none.
	a.options.NextClientSeq = max(1, a.options.NextClientSeq)
	isDone, err := a.skipLinesOfSubjects(endClientSeq, subject)
	if err == nil && a.lineCount == 0 && subject != "" {
		// The subject may have continued edits that were stored without one.
		isDone, err = a.skipLinesOfSubjects(endClientSeq, subject, "")
	}
	if isDone || err != nil {
		return err
	}
	return protocol.NewError(protocol.CodeAlreadyApplied, "each client_seq below %d is applied, but the document no longer has those edits to "+
		"compare with the input; if they are its lines, append the rest, from line %d, with --client-seq %d",
		endClientSeq, uint64(a.lineCount)+endClientSeq-a.options.NextClientSeq+1, endClientSeq)
}

// skipLinesOfSubjects skips the lines that subjects have appended under the client ID, or under the alias of the first
// subject. It reports whether it has reached endClientSeq or the end of the input.
func (a *lineAppender) skipLinesOfSubjects(endClientSeq uint64, subjects ...string) (isDone bool, _ error) {
	options, alias := &a.options, service.MakeAlias(a.options.ClientID, subjects[0])
	for after, hasMore := uint64(0), true; hasMore; {
		page, err := a.readPage(client.ReadOptions{After: after, HistoryID: options.HistoryID})
		if err != nil {
			return false, err
		}
		after, options.HistoryID = page.GetEndSeq(after), page.HistoryId
		hasMore = after < page.Seq
		for _, edit := range page.Edits {
			isOwn := edit.ClientId == alias || edit.ClientId == options.ClientID && slices.Contains(subjects, edit.Subject)
			if !isOwn || edit.ClientSeq != options.NextClientSeq {
				continue
			}
			if !bytes.Equal(edit.Data, a.line) {
				return false, protocol.NewError(protocol.CodeClientSeqReused,
					"client_seq %d was applied with other bytes than line %d", edit.ClientSeq, a.lineCount+1)
			}
			options.NextClientSeq++
			if err := a.advanceLine(); err != nil || len(a.line) == 0 || options.NextClientSeq == endClientSeq {
				return true, err
			}
		}
	}
	return false, nil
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
