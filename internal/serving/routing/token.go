package routing

import "encoding/binary"

const tokenVersion = 1

// NewToken returns the route token of a document. A token names a site and never an address, so a
// forged one can only cost its sender a forward.
func NewToken(epoch uint64, ownerSite string) []byte {
	return append(binary.AppendUvarint([]byte{tokenVersion}, epoch), ownerSite...)
}

// parseToken returns epoch 0 for a token that is missing or malformed.
func parseToken(token []byte) (epoch uint64, ownerSite string) {
	if len(token) == 0 || token[0] != tokenVersion {
		return 0, ""
	}
	epoch, length := binary.Uvarint(token[1:])
	if length <= 0 {
		return 0, ""
	}
	return epoch, string(token[1+length:])
}
