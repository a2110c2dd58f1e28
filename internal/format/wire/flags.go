package wire

// The values of DocumentFlag, as the bits of a flags field.
const (
	FlagYjs         = uint32(DocumentFlag_DOCUMENT_FLAG_YJS)
	FlagKeepDeleted = uint32(DocumentFlag_DOCUMENT_FLAG_KEEP_DELETED)
	FlagYjsWriter   = uint32(DocumentFlag_DOCUMENT_FLAG_YJS_WRITER)
)

// HasYjsContent reports whether a document with flags is known to hold Yjs updates.
func HasYjsContent(flags uint32) bool { return flags&(FlagYjs|FlagYjsWriter) != 0 }

// GetFlags returns the flags that are committed before the read.
func (r *Read) GetFlags() (flags uint32) {
	if r.KeepDeleted {
		flags |= FlagKeepDeleted
	}
	if r.MarksYjs {
		flags |= FlagYjs
	}
	return flags
}
