package wire

// CheckDocument returns why a request with r, which may be nil, must not use a document whose residency is label.
func (r *Residency) CheckDocument(label string) *Error {
	switch {
	case r == nil || r.Label == label || label == "" && !r.IsRequired:
		return nil
	case label == "":
		return NewError(ErrorCode_ERROR_CODE_RESIDENCY_CONFLICT, "residency is %q, and the document exists without one; copy it to a new ID", r.Label)
	default:
		return NewError(ErrorCode_ERROR_CODE_RESIDENCY_CONFLICT, "residency is %q, and the document has %q", r.Label, label)
	}
}
