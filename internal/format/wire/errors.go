package wire

import (
	"errors"
	"fmt"
	"time"
)

// NewError returns an error with a formatted message.
func NewError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewFailure returns a response that holds only an error.
func NewFailure(code ErrorCode, format string, arguments ...any) *Response {
	return &Response{Error: NewError(code, format, arguments...)}
}

// NewHistoryChange returns the error for a client that has historyID, which is not the document's.
func NewHistoryChange(historyID uint64) *Error {
	return NewError(ErrorCode_ERROR_CODE_HISTORY_CHANGED,
		"history_id %d is not the document's: a restore or a revival has replaced its edits", historyID)
}

// NewOutcome returns the reply to a call that returns no data. A nil refusal is success.
func NewOutcome(refusal error) *Message {
	outcome := &Outcome{}
	if refusal != nil {
		outcome.Refusal = refusal.Error()
	}
	return &Message{Body: &Message_Outcome{Outcome: outcome}}
}

// CheckOutcome returns the error of a call that an Outcome answers, or its refusal as an error.
func CheckOutcome(reply *Message, err error) error {
	if refusal := reply.GetOutcome().GetRefusal(); refusal != "" {
		return errors.New(refusal)
	}
	return err
}

// GetRetryAfter returns RetryAfterMs as a duration.
func (e *Error) GetRetryAfter() time.Duration {
	return time.Duration(e.GetRetryAfterMs()) * time.Millisecond
}

// IsRetryable reports whether the same request may succeed later. Its outcome is then unknown.
func (e *Error) IsRetryable() bool {
	switch e.GetCode() {
	case ErrorCode_ERROR_CODE_REDIRECT, ErrorCode_ERROR_CODE_UNAVAILABLE, ErrorCode_ERROR_CODE_OVERLOADED,
		ErrorCode_ERROR_CODE_SITE_ISOLATED, ErrorCode_ERROR_CODE_RECOVERY_BLOCKED, ErrorCode_ERROR_CODE_NOT_INITIALIZED:
		return true
	default:
		return false
	}
}
