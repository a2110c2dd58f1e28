package wire

// IsAttemptCommand reports whether the request is an Append that has a RequestAttempt.Command instead of an edit.
func (r *Request) IsAttemptCommand() bool {
	return r.GetAppend().GetAttempt().GetCommand() != AttemptCommand_ATTEMPT_COMMAND_UNSPECIFIED
}
