package ledger

// fate is what a rebuild does to what is left of some keys. That may be any number of decisions behind (rule 16).
type fate uint8

const (
	keptAsItIs fate = iota + 1 // an old value is still true
	restated                   // it is corrected from the fleet, or marked as doubtful
	dropped
)

// fates has every key and prefix of the ledger.
var fates = map[string]fate{
	clusterPrefix:  restated, // from the volumes, the keepers and the store
	adoptionPrefix: restated, // each is doubted until its two clusters have been asked
	settingsKey:    restated, // from what machines remember, and the wardens are lost
	startsKey:      restated, // a new start voids every floor of the ledger
	rebuildKey:     restated, // each rebuild has a name of its own
	rowPrefix:      restated, // volumes that were found are added, and those that were deleted are ended
	rowsHead:       restated,

	certificatePrefix: keptAsItIs, // unless the name has passed to another cluster
	standbyPrefix:     keptAsItIs, // the store's note of its fate outweighs it, and gives back a lost one
	timelinePrefix:    keptAsItIs, // each names its cluster's UID
	overridePrefix:    keptAsItIs, // the store gives back the lost ones, and later outcomes
	deletedPrefix:     keptAsItIs, // machines give back the lost ones
	inferredPrefix:    keptAsItIs,
	partialPrefix:     keptAsItIs, // it is written and lost with its deletion
	lostPrefix:        keptAsItIs, // the store gives back all that lies under it
	lostFleetKey:      keptAsItIs,
	predecessorPrefix: keptAsItIs,
	untoldPrefix:      keptAsItIs,
	floorsPrefix:      keptAsItIs, // an old floor is only lower
	pagePrefix:        keptAsItIs,
	eventsPrefix:      keptAsItIs,
	othersPrefix:      keptAsItIs, // it lies under eventsPrefix
	auditPrefix:       keptAsItIs, // the backup store has the lost ones, for people to read
	unstoredPrefix:    keptAsItIs,
	usagePrefix:       keptAsItIs, // each book goes back together with how far it has counted
	claimsPrefix:      keptAsItIs, // each ends by itself
	ticketKey:         keptAsItIs, // a ticket is a revision, and the rebuild's is above them all
	loginsPrefix:      keptAsItIs, // they count only for the adoption that they name
	ticketsPrefix:     keptAsItIs,
	fetchedPrefix:     keptAsItIs, // a revocation says that some may be lost

	placesKey:  dropped, // so that the ledger waits for no place that is gone
	holdersKey: dropped,
	heirsKey:   dropped,
	anchorKey:  dropped,
	rolloutKey: dropped, // the agents give back which clusters have moved

	verdictsKey: dropped, // every record is written anew, with the verdicts applied
}
