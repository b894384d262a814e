# The long tests during the fixes
