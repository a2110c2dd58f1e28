package admission

// slotsPerFreeSlot gives a tenant that is alone three quarters of the slots.
const slotsPerFreeSlot = 3

// Slots counts concurrent work of one kind. A tenant may have slotsPerFreeSlot for each slot that remains free, so it
// cannot exclude another. The zero value is empty. It is not safe for concurrent use.
type Slots struct {
	count        int
	tenantCounts map[Tenant]int
}

// GetCount returns the number of slots that are taken.
func (s *Slots) GetCount() int { return s.count }

// CanTake reports whether tenant may have one more of maxCount slots.
func (s *Slots) CanTake(tenant Tenant, maxCount int) bool {
	return s.count < maxCount && (tenant == NoTenant || s.tenantCounts[tenant] < slotsPerFreeSlot*(maxCount-s.count))
}

// Take counts one slot until Release.
func (s *Slots) Take(tenant Tenant) {
	if s.tenantCounts == nil {
		s.tenantCounts = map[Tenant]int{}
	}
	s.count++
	s.tenantCounts[tenant]++
}

// Release undoes Take.
func (s *Slots) Release(tenant Tenant) {
	s.count--
	if s.tenantCounts[tenant]--; s.tenantCounts[tenant] == 0 {
		delete(s.tenantCounts, tenant)
	}
}
