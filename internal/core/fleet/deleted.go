package fleet

// DeletedCluster names a cluster whose deletion has been carried out.
type DeletedCluster struct {
	Name ClusterName `json:"name"`
	UID  ClusterUID  `json:"uid"`
}

// Condemned is the cause of a block for an order to delete the cluster, which only the backup store shows.
const Condemned Reason = "deleted-in-store"
