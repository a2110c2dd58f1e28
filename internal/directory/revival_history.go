package directory

import (
	"encoding/binary"
	"strings"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// Name prefixes in disk.TableNode.
const (
	// bootNumberPrefix and a boot ID map to the boot's number.
	bootNumberPrefix = "revival-boot/"
	// priorGenerationPrefix, a revival entry's key, a slash and the number of a boot in which the entry
	// changed map to the shard's minimum generation at the start of that boot.
	priorGenerationPrefix = "revival-prior/"
)

// revivalHistory stores in which of its boots the node learned of each revival. Boots are numbered from the first
// one that knows of a revival, so a boot without a number precedes all that have one.
type revivalHistory struct {
	env *host.Environment
	// revivalsAtBoot holds the revival entries that the disk had at the start of this boot, by their keys.
	revivalsAtBoot map[string]*wire.ClusterEntry
	// bootNumbers maps boot IDs to numbers that start at 1.
	bootNumbers map[uint64]uint64
}

func loadRevivalHistory(env *host.Environment, revivals []*wire.ClusterEntry) *revivalHistory {
	h := &revivalHistory{env: env, revivalsAtBoot: map[string]*wire.ClusterEntry{}, bootNumbers: map[uint64]uint64{}}
	h.scanValues(bootNumberPrefix, func(bootID, number uint64) { h.bootNumbers[bootID] = number })
	for _, revival := range revivals {
		h.revivalsAtBoot[revival.Key] = revival
	}
	if len(revivals) > 0 || len(h.bootNumbers) > 0 {
		h.assignBootNumber()
	}
	return h
}

// assignBootNumber returns the number of this boot, which the first call stores.
func (h *revivalHistory) assignBootNumber() uint64 {
	bootID := h.env.BootID
	if h.bootNumbers[bootID] == 0 {
		number := uint64(len(h.bootNumbers)) + 1
		h.bootNumbers[bootID] = number
		h.storeValue(bootNumberPrefix, bootID, number)
	}
	return h.bootNumbers[bootID]
}

func (h *revivalHistory) recordRevivals(changed []*wire.ClusterEntry) {
	for _, entry := range changed {
		prior := computeMinGeneration(h.revivalsAtBoot[entry.Key])
		if strings.HasPrefix(entry.Key, RevivalKeyPrefix) && prior < computeMinGeneration(entry) {
			h.storeValue(priorGenerationPrefix+entry.Key+"/", h.assignBootNumber(), prior)
		}
	}
}

// getMinGenerationAfterBoot returns an upper bound of the minimum generation that the node knew for revivalKey
// at the end of an earlier boot. A bootID of 0 stands for any earlier boot.
func (h *revivalHistory) getMinGenerationAfterBoot(revivalKey string, bootID uint64) uint64 {
	// A missing entry counts as version 0, because an earlier release may have stored none.
	generation := computeMinGeneration(h.revivalsAtBoot[revivalKey])
	h.scanValues(priorGenerationPrefix+revivalKey+"/", func(number, prior uint64) {
		if bootID != 0 && number > h.bootNumbers[bootID] {
			generation = min(generation, prior)
		}
	})
	return generation
}

func (h *revivalHistory) storeValue(prefix string, suffix, value uint64) {
	h.env.Disk.Set(binary.BigEndian.AppendUint64(disk.TableNode.Key(prefix), suffix), binary.BigEndian.AppendUint64(nil, value))
}

// scanValues visits what storeValue has stored under prefix, which ends with a slash.
func (h *revivalHistory) scanValues(prefix string, visit func(suffix, value uint64)) {
	start, end := disk.TableNode.Key(prefix), disk.TableNode.Key(prefix)
	end[len(end)-1]++
	h.env.Disk.Scan(start, end, func(key, value []byte) bool {
		visit(binary.BigEndian.Uint64(key[len(start):]), binary.BigEndian.Uint64(value))
		return true
	})
}
