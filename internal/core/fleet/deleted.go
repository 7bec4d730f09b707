package fleet

// DeletedCluster names a cluster whose deletion has been carried out.
type DeletedCluster struct {
	Name ClusterName `json:"name"`
	UID  ClusterUID  `json:"uid"`
}
