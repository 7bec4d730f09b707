package api

import "requorum/internal/core/message"

// Stamp is a time of day in a hint.
type Stamp = message.Stamp

// StampOf keeps the zero time zero.
var StampOf = message.StampOf
