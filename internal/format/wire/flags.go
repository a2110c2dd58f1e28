package wire

// The values of DocumentFlag, as the bits of a flags field.
const (
	FlagYjs         = uint32(DocumentFlag_DOCUMENT_FLAG_YJS)
	FlagKeepDeleted = uint32(DocumentFlag_DOCUMENT_FLAG_KEEP_DELETED)
)
