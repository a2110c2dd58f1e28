package catalog

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// maxSharedMembers is the size at which a memberTable starts again.
const maxSharedMembers = 8192

// memberTable lets configurations share equal members, by their encoding. Thousands of groups have the same
// few, which would otherwise be a quarter of a replica's memory and most of its objects.
type memberTable map[string]*wire.Member

// shareMembers replaces the members of configuration with equal ones, which nothing may change afterwards.
func (t memberTable) shareMembers(configuration *wire.Configuration, buffer []byte) {
	if len(t) >= maxSharedMembers {
		clear(t)
	}
	for index, member := range configuration.Members {
		encoded := disk.AppendEncoded(buffer[:0], member)
		if shared := t[string(encoded)]; shared != nil {
			configuration.Members[index] = shared
		} else {
			t[string(encoded)] = member
		}
	}
}
