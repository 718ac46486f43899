"""Copies cache entries between workers: a publisher pushes them, and a follower pulls the rest."""
