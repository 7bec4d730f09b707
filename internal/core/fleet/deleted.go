package fleet

// DeletedCluster names a cluster whose deletion has been carried out.
type DeletedCluster struct {
	Name ClusterName `json:"name"`
	UID  ClusterUID  `json:"uid"`
}

// DeletionOrder names a cluster whose deletion has begun, and the version of a record that said so.
type DeletionOrder struct {
	DeletedCluster
	Version int64 `json:"version"`
}

// Condemned is the cause of a block for an order to delete the cluster, which only the backup store or machines show.
const Condemned Reason = "deleted-in-store"
