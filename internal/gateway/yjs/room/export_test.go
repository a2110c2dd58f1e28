package room

// CountWriters returns the number of connections whose updates may still be stored.
func (h *Handler) CountWriters() int64 { return h.writerCount.Load() }
