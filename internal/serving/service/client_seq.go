package service

// MaxClientSeq keeps every client_seq, and the next_client_seq after it, within JavaScript's safe integers.
// The TypeScript library cannot decode a page with a larger one.
const MaxClientSeq uint64 = 1<<53 - 2
