package pki

// Joining is the role of a token. It is named for whoever asked for it, and may only enrol a machine or gateway.
const Joining Role = "joining"
