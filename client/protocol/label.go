package protocol

import "regexp"

var labelPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// ValidateLabel returns nil if label may be a node's label and a document's residency.
func ValidateLabel(label string) *Error {
	if labelPattern.MatchString(label) {
		return nil
	}
	return NewError(CodeInvalidRequest,
		`the residency label %.80q is invalid; it must have 1 to 63 of a-z, 0-9, ".", "_" and "-", and start with a letter or a digit`, label)
}
