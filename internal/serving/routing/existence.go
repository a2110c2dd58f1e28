package routing

// HasRecord reports whether this node knows a record of key, which proves that the document has been created.
func (r *Router) HasRecord(key string) bool { return r.findRecord(key) != nil }
