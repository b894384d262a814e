from mirelay.operator.configuration.specification import ReplicaSpecification

REPLICAS = (ReplicaSpecification(port=1, internal_port=2),)
