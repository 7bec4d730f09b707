package evidence

// Rules numbers the rules that this package judges by, and each certificate names it. Raise it
// whenever a case can get another verdict. A certificate is audited by its own rules, so either the
// new ones still reach every earlier verdict, as these do, or the audit must keep the old ones.
const Rules = 6
