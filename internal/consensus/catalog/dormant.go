package catalog

import (
	"encoding/binary"
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

func makeDormantKey(key string, groupID uint64) []byte {
	return binary.BigEndian.AppendUint64(Dormant.Table().Key(key), groupID)
}

func (c *Catalog) loadDormant() {
	c.scanTable(Dormant, "", func(_ string, value []byte) bool {
		group := disk.Decode[wire.KeyedRecord](value)
		c.trackDormant(group)
		c.checkLabel(group.Record.Configuration)
		return true
	})
}

func (c *Catalog) trackDormant(group *wire.KeyedRecord) {
	c.dormantGroupIDs[group.Key] = append(c.dormantGroupIDs[group.Key], group.Record.Configuration.GroupId)
}

// AddDormant stores a dormant replica of group.
func (c *Catalog) AddDormant(group *wire.KeyedRecord) {
	c.trackDormant(group)
	c.env.Disk.Set(makeDormantKey(group.Key, group.Record.Configuration.GroupId), disk.Encode(group))
}

// FindDormant returns the record of the dormant replica of key in the group groupID, or nil.
func (c *Catalog) FindDormant(key string, groupID uint64) *wire.Record {
	if !slices.Contains(c.dormantGroupIDs[key], groupID) {
		return nil
	}
	value, found := c.env.Disk.Get(makeDormantKey(key, groupID))
	if !found {
		return nil
	}
	return disk.Decode[wire.KeyedRecord](value).Record
}

// ListDormant returns up to limit dormant replicas.
func (c *Catalog) ListDormant(limit int) (groups []*wire.KeyedRecord) {
	c.scanTable(Dormant, "", func(_ string, value []byte) bool {
		groups = append(groups, disk.Decode[wire.KeyedRecord](value))
		return len(groups) < limit
	})
	return groups
}

// DeleteDormant deletes a dormant replica that starts, or whose group the arbiter has ruled out.
func (c *Catalog) DeleteDormant(key string, groupID uint64) {
	c.dormantGroupIDs[key] = slices.DeleteFunc(c.dormantGroupIDs[key], func(id uint64) bool { return id == groupID })
	if len(c.dormantGroupIDs[key]) == 0 {
		delete(c.dormantGroupIDs, key)
	}
	c.env.Disk.Delete(makeDormantKey(key, groupID))
}
