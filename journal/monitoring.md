# Monitoring
